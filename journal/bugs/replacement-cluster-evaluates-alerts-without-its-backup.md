# A replacement cluster evaluated alerts at steps whose samples only its backup had

- **Found by:** the first run of `TestRecoveryDrillKeepsEverySampleOnce`.
- **How it showed:** Prometheus reached the new cluster before the restore. Its backlog began 1.5 s after a step, which became the first watermark. `absent(up)` was active at that step, 11 minutes before the cluster existed, and would have paged without its `for`.
- **Cause:** Only a restore into an empty cluster started the alert rules at the present. Here they started at the first watermark, and no wait holds a step that settles.
- **Fix:** A new cluster that finds a backup in its `--backup-target` starts its alert rules at that time.
- **Rejected:** Setting `AlertSince`. That also marks a cluster that began with an import, and would make the later restore refuse its recorded points.
- **Test:** `TestReplacementClusterEvaluatesNoAlertBeforeItsStart`.
- **Cost:** One optional field in `rules-start`. Such a cluster notifies no firing from before its start, like a restored one.

## An idle replacement paged for the time before its first sample

- **Found by:** a model's independent test of that fix.
- **How it showed:** The cluster stood idle for a minute, and then got a healthy sender. `absent(up)` with `for: 30s` paged.
- **Cause:** The time of the start replaced a rule's `Since` of 0, which means the first watermark.
- **Fix:** Such a rule begins at the later of the two.
- **Test:** `TestIdleReplacementClusterEvaluatesNoAlertBeforeItsFirstWatermark`.

## Later groups, and stored points

- **Found by:** a model's reading of the code, and then reproduced.
- **How it showed:** A group that a tenant got between the start and the restore evaluated the backlog without the backup. And `sum(sum_over_time(load[1h]))` was stored as 1 instead of 101, for good, although the restore exited with 0.
- **Cause:** Only the tenants with rules learned of the backup. And only a running restore held the storing of points.
- **Fix:** One document, `awaited-backup`, has the start and the backup's end for all tenants. A change of a tenant's groups applies that start first. A name whose window reaches the backup stores no step until its tenant is restored. Storing changes no answer, except beside an immediate deletion, so the wait can end without a restore: after an hour, for a pending deletion, and at half the retention. Holding the rules without an end had been rejected, for a cluster that only shares a target.
- **After the wait,** or without `--backup-target`, the restore names the rules, and exits with 1. It takes a name that both clusters record, whose stored points reach the backup, and whose inputs the cluster lacks before the backup's watermark. The restore's lease keeps the names for a rerun.
- **Wrong at first:** Another independent test restored a cluster's own backup after the deletion of a metric, and got that error for correct points. A name with points from before the backup's watermark is now exempt, and so is the cluster's own backup. And in a cluster that only shared the target, `immediate=true` removed up to an hour of unstored points; such a deletion now saves the final ones first.
- **Not tried:** computing stored points again. Their boundary, their markers and the points of their readers would all have to go back.
- **Tests:** `lostcluster_test.go` in `internal/rules/recording`, and `TestRulesOfAReplacementClusterAwaitItsBackupOrAreNamed`.
- **Cost:** For up to an hour, queries and backups compute more unstored steps. A restore into a cluster with samples lists its metric names once.
- **What stays:** Until the restore, answers and alerts have only the samples that the cluster has. And the points that the restore names stay wrong (`TestPointThatIsStoredBeforeARestoreLacksItsBackup`, an expected failure).
