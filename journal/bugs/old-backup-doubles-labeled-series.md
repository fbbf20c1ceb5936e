# A backup from before the upgrade doubled series with a replica label

- **Found by:** a model's independent test, maintenance/11 and reserve/05. No release has it.
- **Showed as:** f86673b had imported series with `prometheus_replica`. Its backup was restored into the same cluster after the upgrade, and sums doubled.
- **Cause:** a restore removes replica labels unless the manifest has the target's settings, and old manifests have none.
- **Fix:** such a backup keeps its labels, as it did in f86673b. Keeping them only if the target stored any replica label failed: the answer could change between two restores, which doubled the series (reserve/05).
- **Test:** `TestBackupOfAnEarlierReleaseKeepsItsReplicaLabels`.
- **Cost:** both replicas of a pair in such a backup stay apart, as in their source. The target's label limits do not apply to it.
