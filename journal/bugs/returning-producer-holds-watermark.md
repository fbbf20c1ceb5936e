# A producer that returned long after a fault stopped the watermark

- **Found by:** CI, in `TestPromisesHoldUnderFaults/auto`.
- **Showed as:** A watermark that stood for about 110 s, starting 2 minutes after the last fault, so that notifications were missing. The nodes' state was not kept, so the cause is inferred from the times; a script with that trigger stops the watermark in the same way.
- **Cause:** The checker's series without `instance` are one producer, which leaves a partition for 5 or 10 minutes when their `pod` changes. Its gap on returning looks like a backlog, and any hold from before the last fault applied, even after the time to return. Runs had only recently become long enough to meet that return.
- **Fix:** A gap holds nothing if its producer had used up its time to return, until another fault follows. And the first barrier of a current cluster still settles the history, so that a producer that ended in its last minutes is not awaited after a fault.
  - Failed: dropping a short gap when it is about to hold the watermark. `TestNoFaultCountsAgainstASender` lost samples in 17 more of 10,000 seeds.
- **Test:** `TestProducerThatReturnsLongAfterAFaultDoesNotHoldTheWatermark` and `TestProducerThatEndedLateInHistoryIsNotAwaitedAfterAFault`.
- **Cost:** A sender that returns after more than its 100 s, with a backlog that is not in time order, is awaited only once [that is arriving](late-return-loses-unordered-backlog.md).

**Later.** The holds [were replaced](../watermark-holds.md). What was open here is fixed there, or is [a limit](../watermark-limits.md), and its tests are in `internal/watermark`.
