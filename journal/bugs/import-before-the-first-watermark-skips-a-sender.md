# An import before the first watermark skipped the recorded points of a sender

- **Found by:** a model's independent test. Release 518354f has it.
- **How it showed:** A replacement cluster with `--backup-target` defers its first watermark, and has a sender's backlog of 30 minutes. An import of another job up to the present exited with 0, and the backlog had 0 of its 120 recorded points. The raw samples were saved.
- **Cause:** `PlanImport` takes a cluster without a watermark for one without senders, so the import moved the start of the rules to its end.
- **Fix:** While a cluster with a producer defers its first watermark, the plan of an import fails with `watermark-behind`, which the command retries. The import then runs as in any cluster with senders. A restore does not wait, and neither does an import into a cluster without a producer.
- **Rejected:** Planning for a cluster with senders at once. The comparison with unstored steps reads nothing without a watermark, so the import would double its own recorded series.
- **Test:** `TestImportBeforeTheFirstWatermarkKeepsTheStepsOfASender`. `TestImportIntoAReplacementWithoutSendersSkipsItsHistory` covers the cluster that must not wait.
- **Cost:** Such an import starts up to 100 s later, or longer after faults. The command had waited as long at its end, for the same watermark. `/api/v1/import` with the admin token gets 503 meanwhile. The plan has a new optional parameter, which the command of an earlier release does not send.
