# Backups lacked the state of senders

- **Found by:** a model's independent test.
- **Showed:** a backup was restored within the lateness window, and the senders then delivered their backlogs. A new delta with the millisecond and the value of a restored one was acknowledged and lost. The second of two colliding OTLP streams was saved in the series of the first, which was then refused. A stalled replica's values did not retract a restored stale marker.
- **Cause:** a backup had samples, and the sender of each series. The identities of deltas, the owners of series and the [pauses of senders](outage-lets-one-replica-end-series.md#which-values-retract) were only in a partition's checkpoint.
- **Fix:** [backups hold that state](../restored-sender-state.md), from cluster version 4.
- **Limit:** older backups cannot be repaired. A resend and a new delta with the same value meet equal restored bytes, and the first must not count while the second must.
- **Test:** `TestRestoreKeepsTheStateOfSenders`.
