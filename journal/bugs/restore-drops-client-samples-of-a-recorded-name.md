# A restore dropped what a sender had written under a recorded name during a deletion

- **Found by:** a model's reading of the code, and then reproduced on real nodes.
- **How it showed:** A deletion of `{instance="h1"}` was pending, and a sender wrote `total{instance="h1",site="remote"}` at a time before its watermark. `total` was a recorded name. The source and a restore by files kept the sample. A restore by samples exited with 0 and lost it: at once beside other samples, and at the end of the deletion in an empty cluster. A sample that a sender wrote to the new cluster before the restored deletion began was lost too.
- **Cause:** The end of a deletion removes the selected recorded points, except the samples in its guard. Pages do not carry the guard, and the guard of a restored deletion ignores every write of a restore.
- **Fix:** The conversion of a checkpoint writes the guarded samples to a file of their own. The restore sends that last, and marks it, like the rewritten samples of senders, as a client's: the flag `Imported` without `FromArchive`.
- **Rejected:** Sending them with `ReplacesSamples`, which needs no new combination of flags, but overwrites another value that the cluster has acknowledged.
- **Test:** `TestRestoreKeepsWhatASenderWroteUnderARecordedNameDuringADeletion`.
- **Cost:** The combination of flags needs cluster version 7. Below it, a restore into an empty cluster still loses those samples.
