# A restore does not revise what senders wrote before it (open before the lateness window)

- **Found by:** a model's reading of the [restore of sender state](../restored-sender-state.md).
- **Showed as:** senders wrote to the target first, at times that the backup covers too. The backup's samples of one OTLP stream then joined those of a colliding stream that owned the series in the target. A restored stale marker also stayed, although a stalled replica's earlier backlog refuted it.
- **Cause:** the restored state decided only on later samples of senders. Restored samples passed no check of ownership, and a marker was refuted only when a sender's value arrived.
- **Fix for streams:** a partition keeps the restored ownerships that collide with its own. A restored sample within one gets its fingerprint, and passes the check of a sender's sample. Refusing the whole ownership would lose hours of a stream for one colliding minute. They expire with the ownership that they collide with, since their own times may already be old.
- **Fix for markers:** after the elections, the stored markers are compared with the pauses of both sides. Its tests found two more cases. A live replica's marker stayed if the restored values that refute it were deduplicated, so two consecutive values of a backup now refute the markers between them. And a replica that resumed in the target cancelled the other's marker, since its own pause was only in the backup; that pause now counts as a late marker.
- **Still open:** ownerships and pauses expire with the lateness window, in the source and in the target, and no older marker is retracted. Before the window, a restore therefore merges like an import. A fix needs the fingerprints in the store. By reading, a marker also stays if only a replica whose pause has no known end refutes it, or only two deduplicated values in different files.
- **Tests:** `TestRestoreAfterItsSendersMergesNoStreamAndKeepsNoRefutedMarker`, and `late_restore_test.go` in `internal/partition`. `TestRestoreMergesStreamsWhoseOwnershipsHaveExpired` expects the open failure.
