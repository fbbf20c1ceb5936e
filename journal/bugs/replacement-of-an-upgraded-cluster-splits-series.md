# The replacement of an upgraded cluster gave its clients other series

- **Found by:** a model's independent test.
- **How it showed,** each with exit status 0:
  - The source ignored `X-Scope-OrgID`. Its restored copy, with the same flags, applied it. The clients read none of their history, and the rule files none of their samples.
  - A client reached the replacement before the restore. Its bucket was stored as `le="1"` beside the backup's `le="1.0"`, and a resent push counted twice.
- **Cause:** No backup said that the header was ignored. And a cluster took the source's switches of labels only at the start of the restore, if it had no watermark by then.
- **Fix:** An upgraded cluster saves that it has ignored the header of a request. A new cluster without a watermark and without tenants takes that from a backup, and ignores the header until a node has `--tenants`. One with a backup in its `--backup-target` takes it, and the switches, before its first write.
- **Rejected:** Ignoring the header after the restore of any upgraded cluster. One whose clients never sent it would merge the tenants that its operator adds next.
- **Test:** `TestReplacementOfAnUpgradedClusterContinuesTheSeriesOfItsClients`.
- **Cost:** One document. A new cluster that only shares the target of such a source treats its clients in the same way.
- **What stays:** A cluster without `--backup-target` whose clients precede the restore has already applied the header. The restore warns. Backups of earlier releases do not have the fact.
