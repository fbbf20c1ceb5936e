# The restore of a later backup conflicted with the points of the first

- **Found by:** a model's independent test.
- **How it showed:** A cluster without senders restored a backup, and then a later one of the same source. A late sample had arrived between them. The second restore exited with 1 for `sample-conflict`, and the recorded points lacked that sample.
- **Cause:** The cluster has the earlier backup's unstored points as samples by then, and the first value of a sample stays.
- **Fix:** The cluster remembers the source of its last restore. While it has no sender, the recorded points of a later backup of that source replace its own, from two lateness windows before the earlier backup's end.
- **Failed:** Not storing the adopted points if the source was the same. Another independent test lost 61 of 61 points with exit status 0, because the source had deleted or expired them since. And a third backup still conflicted with the second.
- **Tests:** `TestLaterBackupCorrectsTheRecordedPointsOfARestoredOne`, `TestLaterBackupKeepsTheRestoredPointsThatItsSourceHasDeleted`.
- **Cost:** Such a restore reads its newest files once more, and leaves a tombstone for each recorded series. A rerun after an interruption can still report the conflict.
