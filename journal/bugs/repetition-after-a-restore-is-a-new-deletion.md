# A restored cluster took the repetition of a deletion for a new one

- **Found by:** the [random histories of deletions](../deletion-savepoints.md#tests), once they had restores and two tenants: 15 of 100 seeds failed.
- **Showed as:** a deletion had ended before the backup, and its client had had no 204 yet. Its next repetition, in the restored cluster, removed the samples that had been acknowledged since its first reply.
- **Cause:** a backup had the pending deletions, and not the results. A restore into a cluster with samples keeps no deletion pending, and so left no result for those either.
- **Fix:** a backup has the unreported results. From cluster version 8 on, a restore adds them, and one for each deletion that it applies by omitting its samples. They expire 15 minutes after their end, or after the backup, as in the source.
- **Rejected:** restoring the times of uncommitted calls too. Every restored sample arrives after them, so the repetition would get 204 and delete nothing.
- **Test:** `TestRepetitionAfterARestoreIsNoNewDeletion`, `TestDeletionsRemoveExactlyWhatPrecededTheirFirstAttempt`.
- **Limit:** a repetition that reaches the new cluster before the restore is a new deletion; that cluster cannot know of the first attempt. If the source has replied 204 after the backup, the restored cluster does so once more within those 15 minutes.
