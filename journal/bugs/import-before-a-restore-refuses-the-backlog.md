# An import before the restore made the other senders lose their backlog

- **Found by:** a model's independent test of [the fix for an import after the restore](import-ends-the-wait-for-restored-senders.md).
- **How it showed:** A replacement cluster had the backup in its `--backup-target`. The 30 minutes since that backup were imported for one job, and then it was restored. The sender of the other job got `sample-too-late` for 79 of 120 scrapes.
- **Cause:** That fix left out the wait for a backup whose restore has not begun, since the cluster may only share the target. So the import moved the watermark to its end.
- **Fix:** An import is limited alike in both waits.
- **Test:** `TestImportBeforeARestoreRefusesNoBacklog`.
- **Cost:** A new cluster that only shares a target, and has no sender yet, shows imported samples only up to 9.5 minutes after that backup, unless the import has all its producers. The later ones are saved, and show once a sender has written or the operator makes the call that `panedb import` prints.
