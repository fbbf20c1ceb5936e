# A backup from before the upgrade doubled series with a replica label

- **Found by:** a model's independent test, maintenance/11. No release has it.
- **Showed as:** f86673b had imported series with `prometheus_replica`. Its backup was restored into the same cluster after the upgrade, and sums doubled.
- **Cause:** a restore removes replica labels unless the manifest has the target's settings, and old manifests have none.
- **Fix:** such a backup keeps its labels if the target stores any series with a replica label.
- **Test:** `TestBackupOfAnEarlierReleaseContinuesTheSeriesOfItsTarget`.
- **Cost:** one query of the label names. In such a target, both replicas of a pair in the backup stay apart, as in their source.
