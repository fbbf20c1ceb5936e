# One long series of native histograms exceeded the memory limit

- **Found by:** a model's independent tests, limits/15 and limits/16.
- **Showed as:** 336 to 468 MiB on a 256 MiB node, from compaction alone or from one query over 14 days.
- **Cause:** merges and reads decompressed a series' whole range at once, with no reservation. A merge also buffered the encoded rows of 1,024 series.
- **Fix:** a merge streams such a row 512 samples at a time, and writes its buffer at 1 MiB. A read reserves each frame beyond 4 MiB of a series before it goes on, and fails with `query-memory-limit` if the series cannot fit.
- **Tests:** `TestMergeStreamsLongRowsOfHistograms`, `TestReadReservesTheHistogramsOfASeries`. The cases peak at 89 and 134 MiB.
- **Cost:** a merge decompresses up to a quarter more frames. A read still needs one series' range in memory, so the query of limits/16 gets 422 on that node.
