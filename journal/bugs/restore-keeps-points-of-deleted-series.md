# A restore kept recorded points of a deleted series

- **Found by:** a model's independent test. A backup was taken while a deletion of one instance was pending, and restored into a cluster with samples.
- **Showed as:** 32 recorded points of that instance, for good. The source had none once the deletion ended.
- **Cause:** such a target gets the unstored points as samples. Those after the deletion's watermark were computed with the pending samples, and only the earlier ones were omitted.
- **Fix:** the backup omits the points of the selected series at the steps that can read those samples, if no selected series has any other sample that those steps could read.
- **Failed:** omitting them in every case. A model's independent test of that fix deleted a job that went on writing: the restore had 10 of its 32 later points, and exited with 0.
- **Not fixed:** a point that the deletion does not select, such as a sum, keeps the share that the source's queries showed at the backup. Computing it without would gather the raw inputs of every such rule in each backup, and omitting it would leave a gap in most names. `TestBackupKeepsTheDeletedShareInAPointThatIsNotSelected` is an expected failure.
- **Test:** `TestBackupOmitsTheSelectedPointsOnlyIfAllTheirInputsAreDeleted`.
- **Cost:** up to two searches for each pending deletion in a backup. If any of its series goes on, all points stay as the source showed them.
