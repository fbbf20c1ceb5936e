# Stored answers were loaded without a reservation

- **Found by:** a model's independent test.
- **Showed as:** 200 concurrent requests for a panel whose answer was in `tiles/`, with 100 different start times, took a node of 1,024 MiB to over 1,900 MiB.
- **Cause:** each request decompressed and concatenated the tiles before any admission, and kept the result while it waited for its reads.
- **Fix:** `tilestore.Store.Read`, which every reader of tiles passes, reserves the file and its decoded size first. A refused tile counts as missing, and stays on disk. `loadVersion` reserves the parts, and the request holds the result until it ends. That memory does not count toward `--query-max-memory`, or a stored panel could get 422 where a computed one does not.
- **Test:** `TestTileIsReservedBeforeItIsDecompressed` and `TestStoredAnswerIsReservedWhileItsRequestWaits`. The case peaked at 894 MiB; the same requests without tiles took 764 to 878 MiB before.
- **Cost:** one `stat` for each tile. A node without free memory computes a panel from samples, or refuses it.
