# An import before the restore made the other senders lose their backlog

- **Found by:** a model's independent test of [the fix for an import after the restore](import-ends-the-wait-for-restored-senders.md).
- **How it showed:** A replacement cluster had the backup in its `--backup-target`. The 30 minutes since that backup were imported for one job, and then it was restored. The sender of the other job got `sample-too-late` for 79 of 120 scrapes.
- **Cause:** That fix left out the wait for a backup whose restore has not begun, since the cluster may only share the target. So the import moved the watermark to its end.
- **Fix:** Once an import has samples of a producer of that backup, from after it, imports are limited alike in both waits.
- **Failed attempt:** Limiting every import. An independent test then found two regressions in a cluster that only shares the target. Samples beyond `--retention` were not reported, since they expired only after the operator's call. And a second tenant met [a watermark that was days old](import-of-a-second-tenant-loses-recorded-samples.md).
- **Test:** `TestImportBeforeARestoreRefusesNoBacklog`. `TestImportIntoAReplacementWithoutSendersSkipsItsHistory` covers the unrelated import.
- **Left:** An import of only other producers, or any beside a backup of over 1,024, still ends the wait: `TestImportOfAnotherProducerBeforeARestoreRefusesTheBacklog` is an expected failure. A limited import, here as after a restore, [reports only the samples that have expired at the held watermark](held-import-beyond-retention-reports-success.md), which is an open regression of this fix.
- **Cost:** The later samples of a limited import show once a sender has written, or the operator makes the call that `panedb import` prints.
