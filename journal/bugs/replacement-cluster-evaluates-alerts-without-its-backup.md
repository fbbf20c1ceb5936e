# A replacement cluster evaluated alerts at steps whose samples only its backup had

- **Found by:** the first run of `TestRecoveryDrillKeepsEverySampleOnce`.
- **How it showed:** Prometheus reached the new cluster before the restore. Its backlog began 1.5 s after a step, which became the first watermark. `absent(up)` was active at that step, 11 minutes before the cluster existed, and would have paged without its `for`.
- **Cause:** Only a restore into an empty cluster started the alert rules at the present. Here they started at the first watermark, and no wait holds a step that settles.
- **Fix:** A new cluster that finds a backup in its `--backup-target` starts its alert rules at that time.
- **Rejected:** Setting `AlertSince`. That also marks a cluster that began with an import, and would make the later restore refuse its recorded points.
- **Test:** `TestReplacementClusterEvaluatesNoAlertBeforeItsStart`.
- **Cost:** One optional field in `rules-start`. Such a cluster notifies no firing from before its start, like a restored one.
- **Not covered:** A group that a tenant gets between that time and the restore. And until the restore begins, any rule whose window reaches the backup reads only the backlog, and a point that is stored meanwhile stays so (`TestPointThatIsStoredBeforeARestoreLacksItsBackup`, an expected failure). Holding those rules would stop them for good in a cluster that only shares a target.
