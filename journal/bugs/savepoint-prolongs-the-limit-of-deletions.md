# After a restart, the limit of 128 deletions lasted 20 minutes

- **Found by:** a model's independent test of [savepoints](../deletion-savepoints.md). No release has it. A node with `--epoch-retention 10s` was stopped for 12 s, and then got under 4 deletions a second of a rewritten sample.
- **Showed as:** call 130 got 503, and still did a minute later.
- **Cause:** the savepoint was a pending tombstone, and so kept every later deletion unsettled, in all blocks.
- **Fix:** it limits only the blocks that precede it. The later ones apply deletions and merge as usual.
- **Test:** `TestDeletionsAfterASavepointSettleAndMergeOnTheirSideOfIt`.
- **Cost:** none.
