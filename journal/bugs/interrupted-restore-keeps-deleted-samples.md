# An interrupted restore kept the samples of a pending deletion

- **Found by:** a model's reading.
- **Showed:** a restore stopped after the samples of a pending deletion, and before that deletion. A sender started, and the restore was run again. The samples stayed for good.
- **Cause:** each run decided anew whether the cluster adopts the backup, and only one without a watermark does. The second run therefore began no deletion. In the same way, a sender that started during a run could lose samples to the restored deletion, which had no end.
- **Fix:** the document of pending deletions names the adopted restore and its last restored deletion, and any later run continues there. Sending all deletions again would not do: one that is applied already would begin anew, and select the samples that were written after it. A restored deletion ends at its newest sample.
- **What follows from it:** the deletion is committed in the target by the restore. So it also covers a sender's matching sample that reaches the target before then, unless that is newer than all of its own.
- **Test:** `TestInterruptedRestoreResumesItsPendingDeletionsBesideASender`.
