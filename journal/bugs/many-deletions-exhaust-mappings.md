# About 2,000 deletions crashed a node

- **Found by:** a model's independent test, operations/03.
- **Showed as:** a script that deleted one metric per call ran the node out of memory mappings, also after restarts.
- **Cause:** each deletion froze the head of every matching partition. Blocks on both sides of a deletion cannot merge within `--epoch-retention`, and each is a mapping.
- **Fix:** a head is frozen only before an append that the deletion would hide, and a tombstone ends at the newest stored sample. If deletions still keep 128 blocks of a partition apart, its leader refuses further ones with 503 until their epochs expire.
- **Tests:** `TestDeletionsAddNoBlocksUnlessTheirRangeIsWritten`, `TestDeletionsOfRewrittenSamplesAreBounded`, `TestRandomHistoriesMatchTheModel`. The case ends with 495 mappings.
- **Cost:** one search per appended sample until the next checkpoint. Not measured. Deleting series that are still written can be limited to 128 calls per `--epoch-retention`.
