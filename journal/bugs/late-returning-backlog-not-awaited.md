# An aggregate did not wait for a shrinking backlog whose sender returned late

- **Found by:** a model's independent test, changes/07.
- **How it showed:** A sender returned 65 s after a restart, and drained its backlog at 2.5 times the clock's rate. The backlog had its first series of a selector. The rule was still waiting for another host, then ran past the backlog, and its alert was never sent.
- **Cause:** A producer that had not gained on the clock by the end of the senders' expected backoff never counted as draining again.
- **Fix:** Its first progress while the fault is published starts the measurement again. A rule that has already passed the producer cannot wait for it; see [limits-of-waiting.md](limits-of-waiting.md).
- **Test:** `TestAggregateWaitsForTheBacklogOfASenderThatReturnsLate`.
- **Cost:** After a fault, the timeout of a producer's first gap can hold an aggregate for up to 30 s more. Not measured.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
