# A restore moved the watermark past senders that the source was waiting for

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** the source held its watermark for slow senders, and another sender was 13 minutes ahead, or another tenant was current. After the restore, the slow senders' next samples got `sample-too-late`.
- **Cause:** the restore always allowed the backup's watermark plus half a lateness window, although a held watermark is almost a whole window ahead of its senders. By samples, each tenant computed its own limit for the watermark that all share.
- **Fix:** each partition of a backup states the oldest time after which one of its senders continues, and the restore stops at the watermark that accepts it. The estimate from samples, which earlier backups still need, is made over all tenants.
- **Rejected:** `Progress.hold` as the saved value: for 2 s after a write of history it is that write's oldest sample, which would hide most of a backup. `mayReturn` alone: during a history load it is false for the very producer that holds the watermark.
- **Test:** `TestRestoredWatermarkAcceptsTheSenderThatTheSourceAwaited`, `TestResumptionIsThatOfTheSenderThatHoldsTheWatermark`.
- **Cost:** a manifest field, from cluster version 6. Samples after that limit show once senders write.

## Backups of earlier releases

- **Found by:** a model's reading of that fix.
- **Cause:** they state no senders, so their watermark could still be passed by half a window.
- **Fix:** a manifest of bbeab1f has its time. If it has a current sample and a watermark that is over 2 minutes old, that was held, and the restore stops there.
- **Rejected:** stopping at every earlier backup's watermark that its samples have passed. That hides the end of an ordinary backup that follows a load of history.
- **What stays:** a source whose senders were all behind, and the directories of 3be9870 and earlier, which have no time. `TestRestoreOfAnEarlierBackupPassesAWatermarkThatIsHeldForAllSenders` is an expected failure.
- **Test:** `TestRestoreOfAnEarlierBackupDoesNotPassAHeldWatermark`.
