# A restore kept recorded points of a deleted series

- **Found by:** a model's independent test. A backup was taken while a deletion of one instance was pending, and restored into a cluster with samples.
- **Showed as:** 32 recorded points of that instance, for good. The source had none once the deletion ended.
- **Cause:** such a target gets the unstored points as samples. Those after the deletion's watermark were computed with the pending samples, and only the earlier ones were omitted.
- **Fix:** the backup omits the points of the selected series at the steps that can read those samples, if no selected series has any other sample that those steps could read.
- **Failed:** omitting them in every case. A model's independent test of that fix deleted a job that went on writing: the restore had 10 of its 32 later points, and exited with 0.
- **Test:** `TestBackupOmitsTheSelectedPointsOnlyIfAllTheirInputsAreDeleted`.
- **Cost:** up to two searches for each pending deletion in a backup.

## Sums kept the deleted share

- **Showed as:** a point that the deletion does not select, such as `sum(load)`, was 11 in the target for good, and 1 in the source once the deletion had ended.
- **Cause:** the backup had the points that queries showed.
- **Fix:** the backup computes a *preview*. At the steps after a pending deletion's watermark, each rule that can read it gathers its raw inputs, and the partitions hide the selected samples from that read. Only they know the selection: it lacks later writes with older timestamps, and has the samples of panes that were open. The points that the deletion will remove are hidden from their readers too. The gathering query already existed, for the retained samples of the old design.
- **Rejected:** negating the selectors in the rule's expression, which only works for one matcher, and also hides later writes. Hiding the samples in maintained summaries, whose caches would need a second key. Evaluating in the target, which may lack the rule, and whose own samples would count.
- **Tests:** `TestBackupHasThePointsThatTheSourceStoresAfterAPendingDeletion`, `TestRestoredPointsLackTheShareOfAPendingDeletion`.
- **Cost:** while a deletion is pending, a backup gathers those inputs, for at most a minute for each tenant. Not measured. The raw read has one more optional field, at cluster version 7.
- **Limit:** a rule whose inputs exceed `--query-max-memory`, or that minute, keeps the share. Failing or omitting it would lose more than it corrects.

## A failed preview was silent

- **Found by:** a model's reading of that limit.
- **Showed as:** the backup and the restore exited with 0, and only the node's log named the rule. A cluster before version 7 logged nothing.
- **Fix:** the backup warns, and its manifest names the rule, as it does one whose points it omits. A restore into an empty cluster computes the right points. Any other restore names the rule, and exits with 1.
- **Not fixed:** the values themselves. That needs the selection in maintained summaries, which is rejected above.
- **Test:** `TestBackupNamesThePointsThatKeepTheDeletedShare`, whose last assertion is an expected failure.

## A tenant's points lost the share too early

- **Found by:** `TestRestoredPointsLackTheShareOfAPendingDeletion`, once it ran for a named tenant.
- **Showed as:** in a cluster with samples, the points before the deletion's watermark lacked the deleted series, which the source keeps in them.
- **Cause:** the restore gives the tenant its groups, and a new rule computes the last 10 minutes, from inputs to which the deletion was already applied.
- **Fix:** if the backup has a pending deletion, those rules start exactly where it ends. Otherwise they still start earlier, so that late samples correct their points.
