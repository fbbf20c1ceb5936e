# Late scrapes of unread producers delayed readers of `ALERTS` after a fault

- **Found by:** `TestPromisesHoldUnderFaults/auto`, in which the watermark also stopped.
- **How it showed:** Two minutes after the last fault, a rule that reads `ALERTS` was still 110 s behind.
- **Cause:** By reading, and shown in simulation: a producer with no series of a rule holds it while its backlog shrinks, and each timeout of a gap looked like that. So producers with ordinary late scrapes held aggregates in turn, for up to 10 minutes.
- **Fix:** After the retries, a producer that has lost 30 s on the clock no longer counts. Ending the wait once a marker had passed the producer did not work: each timeout jumps ahead of the marker.
- **Test:** `TestLateScrapesOfUnreadProducersDoNotDelayReadersOfAlerts`.
- **Cost:** An aggregate can miss the first series of a producer whose backlog stalls for 30 s after the retries.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
