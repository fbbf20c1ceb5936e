# A restore took the replacement cluster's own backup

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** a new cluster had the old `--backup-target`. One retry of a sender, or the restore of one tenant, gave it a watermark, and it backed itself up within seconds. `panedb restore` took that backup, exited 0, and brought back none of the lost cluster's samples.
- **Cause:** the command took the newest backup of any cluster.
- **Fix:** without `--backup`, a restore and `--export-rules` read the manifests, and refuse with `backup-ambiguous` and a list unless the choice is evident. So that a second disaster does not meet the refusal, a cluster records the backups that it has restored whole, and its own backups list them. The newest is evident if it lists the newest of every other cluster, and is not the restoring cluster's. A damaged manifest, or a directory of an earlier release, counts as another cluster if the newest is the cluster's own; `--backup legacy-ID` selects the latter.
- **Rejected:** refusing only the cluster's own backup: a replacement that is wiped and founded again has another ID, and would take the first replacement's. Lineage by cluster ID: a drill's copy would then displace the later backups of a source that still runs. Delaying the schedule only narrows the window.
- **Test:** `TestRestoreDoesNotTakeTheBackupOfTheReplacementCluster`, `TestNewestBackupIsTakenOnlyIfItsClusterIsEvident`.
- **Cost:** one read of each manifest, and the field `restoredBackups` in new ones. A target that two clusters of earlier releases have used needs `--backup`. `--verify-only` still takes the newest, since it changes nothing.
