# A producer that dropped series stopped the watermark while faults recurred

- **Found by:** a model's reading, then a simulation. It came with the [fix of slow backlogs](slow-backlog-times-out.md).
- **Showed as:** With one 503 a minute, and a producer that was 8 s late and had dropped series without stale markers, the watermark stood for as long as the 503s went on (50 minutes).
- **Cause:** Each smaller scrape looked like the first series of a backlog that arrives series by series, and restored the timeout of the gap.
- **Fix:** It does so only if its timestamp had passed when those scrapes began to arrive (`producer.wasQueued`).
  - **Still open:** recurring faults keep one gap of a delayed producer open for 9 minutes, so the watermark stands once, for about its delay, or twice that after dropped series. Late scrapes can cost about 20 s in the same way. Its gap is at the end of the lateness window, where a 503 can make a real backlog too late, and [senders' data ranks first](minority-holds-watermark.md).
- **Test:** `TestRecurringFaultsDoNotHoldTheWatermarkForDroppedSeries`; `TestRecurringFaultsHoldTheWatermarkForTheGapOfADelayedProducer` in test/known is the expected failure.
- **Cost:** None measured: the same seeds of `TestNoFaultCountsAgainstASender` pass, of 30,000.

**Later.** The holds [were replaced](../watermark-holds.md). What was open here is fixed there, or is [a limit](../watermark-limits.md), and its tests are in `internal/watermark`.
