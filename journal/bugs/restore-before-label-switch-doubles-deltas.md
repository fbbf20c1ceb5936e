# After the restore of a backup from before an OTLP switch, a resent export counted twice

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** the source was upgraded from 7a90b46, and backed up within the 11 minutes before its OTLP labels changed. In the restored cluster, a resend made 10 orders 15, and a gauge had two series.
- **Cause:** a new cluster gave every point the new labels and identities, and a backup did not have the times at which its source changes them.
- **Fix:** a backup has both documents, and a new cluster without a watermark takes them. For a source that had not reached a switch's cluster version, the switch is placed just after the backup's newest sample.
- **Test:** `TestResentDeltasCountOnceAfterTheRestoreOfABackupWithTheirFormerLabels`.
- **Cost:** one more lookup of a document in each OTLP request. A cluster to which senders have written before the restore has already used the new labels, and keeps them. A backup of 67b4063 to bbeab1f does not show whether its labels had changed.
