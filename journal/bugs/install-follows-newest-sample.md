# The install of a backup without a watermark followed its newest sample

- **Found by:** a model's reading of the code, and reproduced by a model's independent test. Release bbeab1f has it.
- **Showed as:** a backup was taken in the first 5 s of a load of history, with one sender 40 minutes ahead of another. After a restore by files, the slower one got `sample-too-late`.
- **Cause:** if no checkpoint had a watermark, `coverInstalled` moved the watermark to the newest sample of any partition. A restore by samples [stops at the slowest series](restore-follows-current-sample.md), but an install reads no samples.
- **Fix:** the backup [states where its senders continue](restore-passes-held-watermark.md). One of an earlier release without a watermark is restored by samples.
- **Test:** `TestRestoredWatermarkAcceptsTheSenderThatTheSourceAwaited`.
- **Cost:** such an earlier backup, which holds at most seconds of writes or an unfinished import, restores more slowly.
