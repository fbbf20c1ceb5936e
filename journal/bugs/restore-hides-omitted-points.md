# A restore did not say that its backup lacked recorded points

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** a rule was over `--query-max-memory`, so the backup omitted its unstored points, with a warning. A restore into a cluster with samples exited 0 without them.
- **Cause:** the warning was only printed, perhaps to the log of a scheduled backup.
- **Fix:** the manifest saves it for each tenant. A restore that does not adopt the rules, and so does not compute those points, exits with `restore-rules-omitted` after restoring the rest. The warning of a deletion between the checkpoints is saved and repeated too.
- **Test:** `TestRestoreNamesTheRecordedPointsThatItsBackupLacks`.
- **Cost:** two manifest fields.
