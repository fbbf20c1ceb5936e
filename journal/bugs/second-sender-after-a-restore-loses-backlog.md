# After a restore, the second sender lost its backlog

- **Found by:** a model's independent test, maintenance/02.
- **Showed as:** Two senders started 30 s after a restore, 3 s apart. 50 of the second one's 60 requests got `sample-too-late`.
- **Cause:** A new cluster waited for other senders only before its first watermark, which the restore had given it.
- **Fix:** A cluster that has never been current waits again when a sender continues after a pause of 5 s or more: for as long as the pause, up to 20 s, it accepts all samples after the end of its history. A later start [still loses samples](history-sender-pauses.md).
- **Test:** `TestSendersThatResumeAHistoryNeedNotStartTogether`.
- **Cost:** In such a cluster, samples over 9.5 minutes newer than all others become visible up to 20 s later.
