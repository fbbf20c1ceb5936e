# A restored cluster accepted late samples that its recorded points never got

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** a backup of a cluster with the default window was restored into one with `--max-lateness=1h`. A sample that was 30 minutes late got 204; `sum(load)` was then 101, and the recorded sum stayed 1.
- **Cause:** a raised window grows with the watermark, so that no stored step becomes unsettled. But a new cluster has its whole window at once, and had adopted the points that the source had stored under a narrower one.
- **Fix:** a restore with recording rules into a cluster without a watermark saves the backup's settled time, and the window never reaches before it.
- **Rejected:** lowering the adopted boundaries: the stored points are samples, and cannot change.
- **Test:** `TestWiderLatenessWindowAcceptsNoSampleThatRestoredPointsMiss`.
- **Cost:** the document `min-settled-time`, at cluster version 6. Such a sample gets `sample-too-late`, as it would have in the source.
