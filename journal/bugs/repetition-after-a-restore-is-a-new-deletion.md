# A restored cluster took the repetition of a deletion for a new one

- **Found by:** the [random histories of deletions](../deletion-savepoints.md#tests), once they had restores and two tenants: 15 of 100 seeds failed.
- **Showed as:** a deletion had ended before the backup, and its client had had no 204 yet. Its next repetition, in the restored cluster, removed the samples that had been acknowledged since its first reply.
- **Cause:** a backup had the pending deletions, and not the results.
- **Fix:** a backup has the unreported results. From cluster version 8 on, a restore into a cluster without a watermark adds them. They expire 15 minutes after their end, as in the source.
- **Undone:** adding them to any cluster, with one for each pending deletion that the restore applies by omitting its samples. A model's independent test gave two clusters the same samples, as in a migration. The first equal call on the second got 204, and all 121 of its own samples stayed. That call has the bytes of a repetition, so a cluster with samples cannot tell them apart.
- **Rejected:** restoring the times of uncommitted calls too. Every restored sample arrives after them, so the repetition would get 204 and delete nothing.
- **Test:** `TestRepetitionAfterARestoreIsNoNewDeletion`, `TestDeletionsRemoveExactlyWhatPrecededTheirFirstAttempt`. The first had lost three cases with the undo: a second run of the restore, calls without `immediate=true`, and an expired result in a used cluster. They are back, and showed no further bug. Its cases of a used cluster whose result has not expired are expected failures.
- **Limit:** a repetition that reaches the new cluster before the restore is a new deletion, since that cluster cannot know of the first attempt. So is one in a cluster that had samples before its restore. If the source has replied 204 after the backup, the restored cluster does so once more within those 15 minutes.
