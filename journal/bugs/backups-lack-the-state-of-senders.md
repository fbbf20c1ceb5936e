# Backups lack the state of senders (open)

- **Found by:** a model's independent test.
- **Shows as:** a backup is restored within the lateness window, and the senders then deliver their backlogs. A new delta with the millisecond and the value of a restored one is acknowledged and lost. The second of two colliding OTLP streams is saved in the series of the first, which is then refused. A stalled replica's values do not retract a restored stale marker.
- **Cause:** a backup has samples, and the sender of each series. The [identities of deltas](../delta-identities.md), the [owners of series](../otlp-labels.md#what-still-collides) and the [pauses of senders](outage-lets-one-replica-end-series.md#which-values-retract) are only in a partition's checkpoint.
- **No limit:** the source handles all three, so a backup of checkpoints would too. Backups that exist cannot be repaired: treating every delta as new would double each resend, which is far more common.
- **Test:** `TestRestoreForgetsTheStateOfSenders` expects the failures, with the source as its control.
