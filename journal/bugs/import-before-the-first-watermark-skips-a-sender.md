# An import before the first watermark skips the recorded points of a sender

Open; one fix was undone.

- **Found by:** a model's independent test.
- **How it shows:** A replacement cluster with `--backup-target` defers its first watermark, and has a sender's backlog of 30 minutes. An import of another job up to the present exits with 0, and the backlog has 0 of its 120 recorded points. The raw samples are saved.
- **Cause:** `PlanImport` takes a cluster without a watermark for one without senders, so the import moves the start of the rules to its end.
- **Undone:** The plan of an import failed with a retried 503 until the first watermark. The backlog then had its 120 points. But the import so began just after that watermark, and an independent test found that it then [lost its own recorded samples](import-just-after-the-first-watermark.md), which it had kept before. That loss is now limited to a store in flight; the wait was not tried again.
- **Plan:** Count the producers. The import would then need the comparison with unstored steps, which reads nothing without a watermark, and so would double its own recorded series.
- **Test:** `TestImportBeforeTheFirstWatermarkSkipsTheStepsOfASender` is an expected failure.
