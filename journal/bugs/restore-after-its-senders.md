# A restore does not revise what senders wrote before it (open for stale markers before the lateness window)

- **Found by:** a model's reading of the [restore of sender state](../restored-sender-state.md).
- **Showed as:** senders wrote to the target first, at times that the backup covers too. The backup's samples of one OTLP stream then joined those of a colliding stream that owned the series in the target. A restored stale marker also stayed, although a stalled replica's earlier backlog refuted it.
- **Cause:** the restored state decided only on later samples of senders. Restored samples passed no check of ownership, and a marker was refuted only when a sender's value arrived.
- **Fix for streams:** a partition keeps the restored ownerships that collide with its own. A restored sample within one gets its fingerprint, and passes the check of a sender's sample. Refusing the whole ownership would lose hours of a stream for one colliding minute. They expire with the ownership that they collide with, since their own times may already be old.
- **Fix for markers:** after the elections, the stored markers are compared with the pauses of both sides. Its tests found two more cases. A live replica's marker stayed if the restored values that refute it were deduplicated, so two consecutive values of a backup now refute the markers between them. And a replica that resumed in the target cancelled the other's marker, since its own pause was only in the backup; that pause now counts as a late marker.
- **Fix for streams before the lateness window:** ownerships expired with the window, in the source and in the target. Keeping each until retention would take 24 bytes for every series that ever had an OTLP point, in memory and in each checkpoint. But a fingerprint covers label names and few values, so series of one *shape* nearly always share it. From cluster version 5 an expired ownership is merged into its shape's, and stays with its series only if the shape has another instrument at that time. A restore narrows the shape's span to the series' samples, and then applies the check above. One entry for each metric name would not do: scopes and sets of attributes differ within a name. Samples from before version 5, and shapes beyond 65,536 in a partition, have no fingerprint and merge like an import.
- **Still open:** pauses expire with the lateness window, and no older marker is retracted. By reading, a marker also stays if only a replica whose pause has no known end refutes it, or only two deduplicated values in different files.
- **Tests:** `TestRestoreAfterItsSendersMergesNoStreamAndKeepsNoRefutedMarker`, and `late_restore_test.go` in `internal/partition`. `TestRestoreMergesNoStreamsWhoseOwnershipsHaveExpired` and `instruments_history_test.go` cover the expired ones.
