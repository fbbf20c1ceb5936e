# The restore of a later backup conflicts with the points of the first

Open; two fixes were undone.

- **Found by:** a model's independent test.
- **How it shows:** A cluster without senders restores a backup, and then a later one of the same source. A late sample has arrived between them. The second restore exits with 1 for `sample-conflict`, and the recorded points lack that sample.
- **Cause:** The cluster has the earlier backup's unstored points as samples by then, and the first value of a sample stays.
- **Failed:** Not storing the adopted points if the source was the same. Another independent test lost 61 of 61 points with exit status 0, because the source had deleted or expired them since. And a third backup still conflicted with the second.
- **Failed too:** Letting the later backup's newest points replace the stored ones. Late samples can also remove points, as with a filter or `absent()`. A third independent test found 39 disproved points that stayed, now with exit status 0.
- **Not tried:** Deleting the recorded names in that range first. It must tell a disproved point from one that the source has deleted or expired.
- **Tests:** `TestLaterBackupConflictsWithTheRecordedPointsOfARestoredOne` is an expected failure. `TestLaterBackupKeepsTheRestoredPointsThatItsSourceHasDeleted` guards against the first attempt.
