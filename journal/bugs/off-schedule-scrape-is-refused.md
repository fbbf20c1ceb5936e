# A delayed producer lost a scrape that was off schedule

- **Found by:** a model's independent test, pacing/03. It came with 2ef29ee.
- **Showed as:** A producer with an interval of 60 s was 400 s behind. After an outage of 200 s, a scrape 10 s after its last got `sample-too-late`.
- **Cause:** Its [hold counted from the next scheduled scrape](minority-holds-watermark.md), so it protected nothing over 30 s before that.
- **Fix:** Partial. After faults that span over a minute, counted from the watermark at the first, the hold counts from the last scrape until the producer has passed their end.
  - Failed: ignoring the schedule always, or after any fault. The watermark is then over 30 s old after faults of seconds, in seed 5844 of `TestNoFaultCountsAgainstASender` and in watermark/01's simulation.
  - Failed: ignoring it in `isTracked` too. The producer then lost its hold, and samples.
  - **Still open:** after a shorter fault, such a scrape is refused if the producer's delay, the fault and the backoff together exceed the lateness window.
- **Test:** `TestOffScheduleScrapeOfADelayedProducerIsAcceptedAfterLongFaults`. `TestOffScheduleScrapeOfADelayedProducerIsRefusedAfterAShortFault` in test/known is the expected failure.
- **Cost:** After long faults, a delayed producer can hold the watermark up to one interval further back. 8 bytes per producer.

**Later.** The open part is [a limit](../watermark-limits.md), with a test that replaces the expected failure.
