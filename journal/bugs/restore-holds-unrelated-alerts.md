# A restore held every alert of its tenant, also those over other series

- **Found by:** a model's review of the documented limits. Release bbeab1f has it.
- **Showed as:** while a recent backup was restored into a running cluster, no alert of that tenant started, however long the restore took and whatever the backup held.
- **Cause:** the lease said only that some backup with unsettled samples was being restored, so every rule [that reads samples waited](slow-restore-sends-false-alert.md).
- **Fix:** the lease lists the metric names, jobs and instances of the backup. A rule waits only if one of its selectors, or of the recording rules that it reads, can match those. A label with over 128 KiB of values counts as any value.
- **Rejected:** only the series with unsettled samples: a long window reads settled ones too.
- **Test:** `TestRestoreHoldsOnlyTheAlertsThatCanReadItsSeries`, and the scenario "a restore holds only the rules that can read its series".
- **Cost:** such a restore reads its pages once more. The field `labels` of the lease needs cluster version 6. A restore into a cluster without a watermark lists nothing, and holds all.
