# The watermark is slow to recover from an outage

- **Found by:** a developer's fault runs, KB18 and KB19.
- **Showed as:** A watermark that stands for 100 s after a short outage, and for up to 157 s after a long one.
- **Cause:** A producer that has just returned from a silence leaves the same gap as a backlog that arrives newest first. Late scrapes extended the timeouts of gaps.
- **Fix:** Partial. A producer that had signed off with stale markers leaves no gap. Writes into short gaps count only above half the clock's rate.
  - Seconds until current after a simulated outage of 20 minutes, 16 seeds: with 15% late scrapes 139 to 175 before, 135 to 155 now; with 30%, 217 to 276 before, 202 to 281 now; with 5%, 115 to 131 before, 119 to 132 now.
  - Failed: applying that threshold to the first write after a fault. It gave 117 to 151 s, but lost samples of senders that return after 89 s.
  - Two runs of the fault checker, with outages of 12 and 14 minutes, lost nothing but missed its 180 s: at a load average of 300 on 32 cores, writes timed out and the coordinator failed until 105 and 225 s after the restart. Each such fault now restarts the 100 s. They were current about 150 and 130 s after the last.
  - **Still open:** the 100 s are the senders' time to return. Without stale markers, releasing the gap of a returned producer would refuse a real backlog.
- **Test:** `TestProducerThatSignedOffLeavesNoGap` and `TestOrdinaryGapsDoNotProlongAnOutage` in internal/watermark; the open parts are `TestShortOutageHoldsTheWatermarkForAReturnedProducer` and `TestLateScrapesProlongARecovery` in test/known.
- **Cost:** Every fault now causes the wait for a returned producer, not only an outage of a minute.

**Later.** The holds [were replaced](../watermark-holds.md). What was open here is fixed there, or is [a limit](../watermark-limits.md), and its tests are in `internal/watermark`.
