# A restore beside senders refuses a client's samples of a recorded series

Open; no fix was tried.

- **Found by:** a model's independent test. Release 518354f has it.
- **How it shows:** A Prometheus forwards a series that the source's rule records too. A cluster with a sender restores the backup: it exits with 1 and `import-sources-merge`, and lacks the 40 forwarded samples of the unstored steps. An empty cluster takes another path.
- **Cause:** The restore sends the backup's unstored points first. The partition then takes the client's samples between them for a second source.
- **Plan:** Send those series with `mayInterleave`. That must not turn off the check against the target's own points, which the partition cannot tell from the restored ones.
- **Test:** `TestRestoreBesideSendersRefusesClientSamplesOfARecordedSeries` is an expected failure.
