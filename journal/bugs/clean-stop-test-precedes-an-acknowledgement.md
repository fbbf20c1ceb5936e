# The test of clean stops failed now and then

- **Found by:** a model, in repeated runs of the tests on busy cores.
- **Showed as:** a node in `TestCleanStopsNeedNoSnapshot` left 230 KB of log, where the test allows 128 KiB, in 3 of 140 runs.
- **Cause:** the test. It stopped the leader as soon as a restarted follower had applied the entries that it had missed. A follower can do that before its acknowledgement arrives, and the leader rightly kept those entries for it.
- **Fix:** the test first waits until no follower needs the node's log. Its limit is unchanged.
- **Cost:** None.
