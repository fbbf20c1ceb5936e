# The install of a backup without a watermark followed its newest sample

- **Found by:** a model's reading of the code.
- **Reproduced:** with a backup during a first import, in which one series was an hour ahead of another. After a restore by files, the next sample of the slower one got `sample-too-late`.
- **Cause:** if no checkpoint had a watermark, `coverInstalled` moved the watermark to the newest sample of any partition. A restore by samples [stops at the slowest series](restore-follows-current-sample.md), but an install reads no samples.
- **Fix:** such a backup is restored by samples, and the special case is deleted. A cluster has no watermark only in its first 5 s of writes, or until its first import ends, so the slower path is rare.
- **Not built:** leaving the target without a watermark. The command could then not wait until its samples can be queried.
- **Test:** `TestSlowSenderContinuesAfterTheRestoreOfABackupWithoutAWatermark`.
