# A new cluster evaluated its rules from the time of a backup that it never restored

- **Found by:** a model's independent test. No release has it: [the wait for the senders of a lost cluster](restored-senders-are-not-awaited.md) caused it.
- **Showed as:** a new cluster had a `--backup-target` with an hour-old backup, and a sender that was healthy from the start. After 100 s, `absent(up{job="a"})` paged for the hour before the cluster existed. With a backup of 5 days, `count(up) or vector(0)` recorded 5,673 points for that time.
- **Cause:** the wait held the watermark at the backup's end, and so made that the first watermark. Rules start there.
- **Fix:** the document of the wait says whether a restore has begun. Until one has, a first watermark that only the wait would lower is deferred: a cluster without one refuses no backlog either. It then follows from the samples, as in any new cluster. A backlog that is still arriving, an import or a restore gives it earlier.
- **Rejected:** a lower bound for the start of the rules. A later restore would have to undo it, and the old watermark would still fire `PanedbRuleEvaluationIncomplete`. Taking a producer of the backup for proof of a replacement fails for a cluster that is rebuilt for the same targets.
- **Test:** `TestUnrestoredBackupGivesANewClusterNoWatermark`. `TestSendersOfAnUnrestoredBackupHaveTheTimeToReturn` and `TestImportGivesAWatermarkBesideAnUnrestoredBackup` cover what the deferral must keep.
- **Cost:** such a cluster gives empty answers with the watermark 0 for 100 s after its first write, and its alert rules start then. One optional field in `restored-senders`.
