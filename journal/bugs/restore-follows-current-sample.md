# The restore of a history load followed one current sample

- **Found by:** a model's independent test, copies/01. No release has it.
- **Showed as:** a backup was taken during a load of history, and also held one current sample. After its restore the watermark was at the present, and the load's next samples got `sample-too-late`.
- **Cause:** the fix of reserve/03 ([a fast producer](restore-follows-fast-producer.md)) counted all samples as progress if the backup's watermark was over 11 minutes behind its newest sample.
- **Fix:** in such a backup, progress ends just under half a lateness window after the first point at which a series ends without a stale marker, or pauses for a lateness window more than its interval. It never ends earlier than in any other backup. Restoring the fixed bound was rejected, since it hides most of every such backup.
- **Regression:** `ALERTS` series end at the source's watermark, so any firing alert hid the rest of the backup (a model's independent test, stops/02). They no longer count (`TestAlertSeriesDoNotLimitTheProgressOfARestore`). The rest of that find is the limit below.
- **Test:** `TestHistoryLoadContinuesAfterARestoreWithACurrentSample`, `TestRestoreOfALaggingBackupFollowsItsSlowestSeries`.
- **Cost:** the restore of such a backup reads its newest files once more, with a map entry per series. A backup does not show whether a sender will continue. So if a series has ended for good without a marker, the later samples are saved, but show only once senders move the watermark.

**Limit.** Two sources write the same backup: in one, the series that ends without a stale marker has ended for good, and in the other its sender is behind and continues after the restore. The first demands a watermark at the newest sample, and the second one that still accepts that sender. Moving the watermark cannot be undone and loses samples, while waiting loses none. So the restore waits, and prints the call that moves it. Tests: `TestRestoreOfALaggingBackupNamesTheCallThatShowsItsLastSamples`, `TestHistoryLoadContinuesAfterARestoreWithACurrentSample`.

A model that did not write this proof checked it.
