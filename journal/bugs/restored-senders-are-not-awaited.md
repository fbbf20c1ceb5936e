# After a restore, the first sender made the others lose their backlog, and paged for them

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** the cluster was lost for 30 minutes, and restored. One current sample of any tenant took the watermark to the present within 20 s. A sender that retried 30 s later got `sample-too-late` for 81 of 120 samples, and `absent()` paged for its job 10 s after the restore.
- **Cause:** a restored cluster knows no producer, so it had only the guess of [a history load that pauses](second-sender-after-a-restore-loses-backlog.md). The time since the backup was no outage.
- **Fix:** a backup saves where its producers continue (`watermark.Resumption`). The first request of a restore writes that to the document `restored-senders`, unless the watermark is current or already past it. The `Machine` holds the watermark there until 100 s after the first sender's write or the last fault, and publishes the time since the backup as an outage, for which alerts and tenants' rates already have rules. The hold needs no saved end: it is over once the watermark has passed it. A later import moves it [as far as it fills the gap](import-ends-the-wait-for-restored-senders.md), or it would wait for a watermark that no sender releases. If the backup lists all its producers, at most 1,024, and all have continued from its end, a node ends the wait early. A backup of a cluster that is still waiting passes the wait on. For a backup of an earlier release, the senders are taken to continue half a lateness window before its watermark.
- **Senders before the restore:** they retry by themselves, so one current sample could take a new cluster to the present long before the command starts. A node with `--backup-target` therefore reads the newest manifest at its start, and writes the same document if its cluster has no watermark (`TestNewClusterAwaitsTheSendersOfTheBackupInItsTarget`). A current sample that preceded that read was not held, so at its first start the node now takes no request until then, for at most 30 s (`TestNewClusterTakesNoWriteBeforeItHasReadItsTarget`). A cluster without the flag [knows of no backup](new-cluster-without-a-target-refuses-the-backlog.md). A new cluster that only shares a target waits 100 s once, [without a watermark](new-cluster-starts-at-an-unrestored-backup.md).
- **Drill:** three nodes were killed for 12.5 minutes, beside a real Prometheus with a backoff of 60 s and a sender without a queue. Both reached the new cluster over 2 minutes before the restore. It then had 194 of Prometheus's 195 scrapes, once each, and no false alert; the lost cluster had taken the other one after its last backup began.
- **Rejected:** holding until the restore ends stops a live cluster for hours. Keeping the source's trackers in installed partitions helps only a restore by files. Counting producers for the early end lets new ones stand for missing ones. An outage that lasts until the first write, also at a current watermark, would keep `absent()` from ever firing in a cluster whose senders are gone.
- **Test:** `TestCurrentSampleAfterARestoreRefusesNoBacklog`, `TestSendersOfARestoredBackupHaveTheTimeToReturn`, `TestRestoredSendersThatNeverReturnAreAwaitedOnce`, `TestImportAfterARestoreMovesItsLimit`, `TestTimeSinceARestoredBackupIsPublishedAsAnOutage`.
- **Cost:** after most restores the watermark stays at most 9.5 minutes after the backup for 100 s from the first write, and alerts wait 90 s, as after any outage. Without any sender it stays there, also if the backup is recent. A document, a manifest field and the peer call `backup.resumed`, at cluster version 6. Without a restore the `Machine` is unchanged.
