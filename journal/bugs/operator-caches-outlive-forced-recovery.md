# After a forced recovery, queries gave new samples the labels of lost series

- **Found by:** a model's independent test, tools/03.
- **Showed as:** a node was drained, a forced recovery rolled its partitions back, and they returned to it. Queries then returned status 200 with `job="lost"`, which had no saved sample, and the values of `job="new"`.
- **Cause:** a rolled-back partition assigns the IDs of lost series again. The operator's selections, shards, bindings and lists of late changes were keyed by partition, and outlived the local replica.
- **Fix:** they are keyed by `store.InstanceID`. A store never rolls back while it is open. `HistoryGeneration` would not do: it also changes with every import and deletion, and two histories can have the same.
- **Test:** `TestReplacedStoreSharesNoSelectionsOrBindings`, `TestReplacedStoreSharesNoLateChanges`.
- **Cost:** the first evaluations after a replica is reopened bind its series again. The old entries count against the cache until they have been idle for 6 minutes.

The other state that outlives a replica was read, not tested:

| State | After a rollback |
|---|---|
| Tiles, their files, graph answers, digests of rules | Invalidated by `HistoryGeneration`; see [forced-recovery-repeats-barrier.md](forced-recovery-repeats-barrier.md) |
| Views, checks and start times of rules; delta names | Keyed by epoch, and hold no series IDs |
| Markers of rules | Read again after one pane or 8 epochs |
| Group dictionaries | Hold labels, not series IDs |
| Series IDs that a follower resolves | Refused in another Raft term |
| Deletion counts of the write path | Corrected by the partition's reply |
| The page cursor of a backup | Series that survive keep their IDs |
| Saved delta markers, metadata and OTLP registrations | See [write-caches-outlive-forced-recovery.md](write-caches-outlive-forced-recovery.md) |
