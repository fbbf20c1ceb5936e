# The backup of an idle cluster with rules could not be restored

- **Found by:** a model's independent test, maintenance/03.
- **Showed as:** the restore into an empty cluster showed no sample, and failed after 5 minutes.
- **Cause:** the last minute of a backup gives a new cluster its watermark. It held only the state of the rules, which a restore skips.
- **Fix:** that minute ends at the newest sample that is restored.
- **Test:** `TestRestoreOfAnIdleClusterWithRules`.
- **Cost:** the newest files are read once more.
