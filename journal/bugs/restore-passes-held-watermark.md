# A restore moved the watermark past senders that the source was waiting for

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** the source held its watermark for slow senders, and another sender was 13 minutes ahead, or another tenant was current. After the restore, the slow senders' next samples got `sample-too-late`.
- **Cause:** the restore always allowed the backup's watermark plus half a lateness window, although a held watermark is almost a whole window ahead of its senders. By samples, each tenant computed its own limit for the watermark that all share.
- **Fix:** each partition of a backup states the oldest time after which one of its senders continues, and the restore stops at the watermark that accepts it. The estimate from samples, which earlier backups still need, is made over all tenants.
- **Rejected:** `Progress.hold` as the saved value: for 2 s after a write of history it is that write's oldest sample, which would hide most of a backup. `mayReturn` alone: during a history load it is false for the very producer that holds the watermark.
- **Test:** `TestRestoredWatermarkAcceptsTheSenderThatTheSourceAwaited`, `TestResumptionIsThatOfTheSenderThatHoldsTheWatermark`.
- **Cost:** a manifest field, from cluster version 6. Samples after that limit show once senders write. An earlier backup does not show that its watermark was held, and can still be passed by half a window.
