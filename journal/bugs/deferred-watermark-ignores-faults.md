# While a replacement cluster deferred its first watermark, it ignored faults

- **Found by:** a model's independent test. Release 4df59eb has it, through [the deferral](new-cluster-starts-at-an-unrestored-backup.md).
- **How it showed:** A new cluster had the `--backup-target` of a lost one, and senders replayed their backlog before the restore. One node stopped for 40 s, 70 s after the first write. At 100 s the watermark jumped to the present, and that node's sender got `sample-too-late` for the rest of its backlog. Without any fault, the backlog was charged to `ingestion_rate`, so a tenant stayed 33 minutes behind.
- **Cause:** The `Machine` recorded no fault, and published no outage, while the watermark was 0.
- **Fix:** While it awaits the senders of such a backup, the backup's watermark stands for the cluster's in a run of faults. So the time until the first write is an outage, and each fault extends the wait, as after a restore.
- **Failed:** Recording those faults in the partitions' trackers too. Their hold counted as a sample, and gave a cluster without any the watermark 60,000 ms. An existing test showed that.
- **Tests:** `TestFaultExtendsTheWaitForTheSendersOfAnUnrestoredBackup`, `TestTimeSinceAnUnrestoredBackupIsAnOutageUntilTheFirstWrite`.
- **Cost:** Faults can keep such a cluster without a watermark for longer than 100 s, as they keep a restored one's in the past.
