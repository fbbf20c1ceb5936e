# An aggregate ran without a lagging minority

- **Found by:** a review of the code (KB9), then a model's independent test, known-rules/34.
- **How it showed:** One of five producers was 60 s late, with no fault of panedb, and a fleet sum fired.
- **Cause:** Without a fault, a step waited only for most producers.
- **Fix:** Partial. An aggregate also waits for a tenth of a selector's producers, while they are at most 90 s behind. It tolerates a lag of 30 s, or a third of its shortest window, because a healthy fleet has reordered scrapes all the time. **Still open:** a smaller minority, or a longer lag; see [limits-of-waiting.md](limits-of-waiting.md).
- **Test:** `TestAggregateWaitsForALargeMinorityWithoutAFault`, `TestMinorityDelaysAnAggregateWithinBounds`. `known-rules/34`, now with one producer of eleven, is the expected failure.
- **Cost:** When a tenth of its producers end without stale markers, an aggregate is up to 90 s late, once. While they are steadily 30 to 90 s late, so is the aggregate, less the tolerance.

## Closed by [recomputed alerts](../recomputed-alerts.md)

An aggregate waits while over 2% of its series are overdue, or any that a fault has delayed, and for as long as they advance. The rest is [a limit](limits-of-waiting.md). The scenario "2% of a group hold no start, and more do" in `internal/rules/alerting/testdata` replaces the expected failures above.
