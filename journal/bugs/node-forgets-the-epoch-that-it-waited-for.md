# A node does not know the epoch that it has just waited for

- **Found by:** CI, which refused commit 7387636 for it. Two local runs of all of CI had passed.
- **Shows as:** `TestSingleNodePublishesHistoryAndRestartsAtANewAddress` lists no lagging producer, although the epoch that `WaitEpoch` has just returned counts one. With the race detector and 16 processes on two cores, 4 of 240 runs failed.
- **Cause:** `ReadEpoch` stores its result as the node's newest known epoch, and `WaitEpoch` did not. The node learned that epoch from its log or a directive, which can come after the reply, also on the coordinator itself. So `ListLaggingProducers` compared the producers with the previous watermark, here 0. Every caller of `GuessEpoch` or `WaitPublished` after a wait had the same race, as the import of JSON lines does.
- **Fix:** `WaitEpoch` stores its result too. The test that failed is unchanged, and passed 960 of 960 runs under the same load.
- **Test:** `TestNodeKnowsTheEpochThatItHasWaitedFor`. Without the fix, 159 of its 400 waits in five runs were followed by an older epoch.
- **Beside it:** `.ci/run` now runs the race detector on the packages `coordinator`, `replica` and `rpc` after the others. That bounds the clusters that run at once, and changes no test. It was not this bug's cause: with about ten runnable threads for each core, nine of nine runs of `coordinator` exceeded the product's own timeouts.
