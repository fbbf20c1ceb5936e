# The replacement of an upgraded cluster gave its clients other series

- **Found by:** a model's independent test.
- **How it showed:** A client reached the replacement before the restore. Its bucket was stored as `le="1"` beside the backup's `le="1.0"`, and a resent push counted twice. The restore exited with 0.
- **Cause:** A cluster took the source's switches of labels only at the start of the restore, if it had no watermark by then.
- **Fix:** One with a backup in its `--backup-target` takes them before its first write.
- **Undone:** At first it also ignored `X-Scope-OrgID` if its source had. But a restore must not end the separation of tenants, and that raced with a tenant's first write.
- **Test:** `TestReplacementOfAnUpgradedClusterContinuesTheSeriesOfItsClients`.
- **Cost:** A new cluster that only shares the target of such a source spells its buckets in the same way.
- **What stays:** A cluster without `--backup-target` whose clients precede the restore.
