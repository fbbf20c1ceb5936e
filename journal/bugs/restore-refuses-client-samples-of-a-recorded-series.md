# A restore beside senders refused a client's samples of a recorded series

- **Found by:** a model's independent test. Release 518354f has it.
- **How it showed:** A Prometheus forwards a series that the source's rule records too. A cluster with a sender restored the backup: it exited with 1 and `import-sources-merge`, and lacked the 40 forwarded samples of the unstored steps. An empty cluster takes another path.
- **Cause:** The restore sent the backup's unstored points first. The partition then took the client's samples between them for a second source.
- **Fix:** The command finds the series that have a sample between two of their unstored points. Their client's samples go first, and are compared with the cluster's own like any others. Their points follow without that comparison. All other series are sent as before.
- **Rejected:** Sending the client's samples with `mayInterleave`, as first planned. Where the target computes those steps itself, no point is saved, so nothing would be compared and a third source would merge silently.
- **Failed attempt:** `mayInterleave` alone for the points. If the Prometheus has a replica label and already writes to the target, the partition compares the run in spite of it, and refused all 21 points. They now take the path of `isFromClient`, which has no comparison.
- **Test:** `TestRestoreBesideSendersSavesClientSamplesOfARecordedSeries`, with and without a replica label. `TestRestoreRefusesClientSamplesOfARecordedSeriesBesideAnotherSource` keeps the refusal of a third source.
- **Cost:** A restore by samples reads the files of the unstored steps once more, usually those of the last hour. Beside a third source of such a series it saves the points, refuses the client's samples, and exits with 1.
