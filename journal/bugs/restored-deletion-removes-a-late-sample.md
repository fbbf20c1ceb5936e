# A restored pending deletion removes a sender's late sample (open)

- **Found by:** interrupting the restore of a backup with two pending deletions at each of 12 requests, starting senders, running it again, and comparing the target with the source.
- **Shows as:** at 4 of the 12, an acknowledged sample was gone once the deletion had finished. The deletion selected its series, and its time was before that of the deletion's newest sample. Later samples stayed. Senders that start during an uninterrupted restore can meet the same.
- **Cause:** the restore sends the samples of a deletion, and then begins it. The deletion selects every sample that the store has at that moment, through `NewestTime`. The store does not know which ones the restore has written.
- **Possible fix:** when a cluster adopts a backup, its partitions refuse, with a retry, the senders' samples that an unbegun deletion would select, and the first such refusal begins it. Skipping the deletions whose samples are not sent yet covers only some interruptions, and takes their share from the recorded points.
- **Test:** `TestRestoredDeletionRemovesALateSampleOfASender` expects the failure.

The fix in fc4ddf9f was reverted: test/lifecycle [failed](upgrade-tests-failed-once.md) on the build that had it and 4ee509f6.
