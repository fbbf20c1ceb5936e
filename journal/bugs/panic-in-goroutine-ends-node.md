# A panic in a write's lookup, a cell update or a fan-out ended the node

- **Found by:** a review of the code (KB33). No input is known that causes such a panic.
- **Showed as:** Injected panics ended the test process.
- **Cause:** Only the goroutines of HTTP requests, of some peer calls and of the evaluation pool recovered. A local call of a fan-out, the merges of its replies, and updates of tiles run on others.
- **Fix:** Each of those, and the lookup of a write's series, turns a panic into the error of its own request. A `History` drops its panes before it unlocks after a panic, so no read sees half an update; its summary is then demoted. A recover around whole goroutines was rejected: their bookkeeping holds mutexes without `defer`, and would hang. A panic there, in Raft or in apply still ends the process ([damage-and-panics](../damage-and-panics.md)).
- **Test:** `TestPanicInAFanOutFailsOnlyItsReads` and `TestPanicInACellUpdateLeavesNoCellReadable` in internal/summary, `TestPanicWhileResolvingSeriesFailsTheShare` in internal/ingest.
- **Cost:** A deferred call for each of these steps; not measured.
