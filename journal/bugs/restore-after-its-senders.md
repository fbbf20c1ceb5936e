# A restore does not revise what senders wrote before it (open)

- **Found by:** a model's reading of the [restore of sender state](../restored-sender-state.md).
- **Shows as:** senders write to the target first, at times that the backup covers too. The backup's samples of one OTLP stream then join those of a colliding stream that owns the series in the target. By reading, a restored stale marker also stays, although a stalled replica's earlier backlog refutes it.
- **Cause:** the restored state decides only on later samples of senders. Restored samples pass no check of ownership, and a marker is refuted only when a value arrives.
- **Possible fix:** keep the restored ownerships that the target's refuse, and refuse the restored samples within them. After the elections, compare the restored pauses with the live senders.
- **Test:** `TestRestoreMergesAStreamWithOneThatWroteBeforeIt` expects the first failure.
