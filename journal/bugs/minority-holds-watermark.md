# One sender can hold the watermark after a fault

- **Found by:** a model's independent tests, watermark/01, watermark/02 and watermark/03. It came with the [fault window](faults-count-against-senders.md).
- **Showed as:** An old watermark, and 503 for instant queries.
- **Cause:** Three promises conflict. Let a fault keep one sender's sample at time t out until t + 12 minutes, while the others write. If the watermark is then at most 30 s old, it is over 10 minutes past t, and the sample must be refused. So its refusal, the sender's data and a current watermark cannot all hold. The first is in the brief and the second ranks above the third, so the watermark waits. It also waits for senders that only look like this one until they return.
- **Fix:** Partial. For watermark/02, a fault no longer restarts the timeout of a gap that is about to hold the watermark, if no outage caused it and its producer is current. For watermark/03, its [large write is served](large-write-starves.md). While most producers are current, a request that keeps getting 503 stops the watermark only at the end of the lateness window, and is given up after 20 minutes; its retries then count as no fault.
  - Undone: f2e7437 let the watermark go on, and extended the lateness window for delayed and new producers. watermark/01, 02 and 04 passed with it, and in simulations so did repeated outages, slow backlogs and senders to a dead node. But it accepted samples over 10 minutes behind the stated watermark, which breaks P3.
  - For watermark/01, a hold counts from the next scheduled scrape, if the last one is complete and no outage caused the backlog. A first attempt lost samples in `TestNoFaultCountsAgainstASender`, for three reasons: a producer was no longer tracked once its last sample had left the window; the last scrape could be incomplete; and a sender's gain went unnoticed once its hold was ahead of the clock.
  - The fix for watermark/02 let a gap time out while its backlog got 503 before it was decoded (a suspicion of a model's independent test of delays; shown in a simulation). It no longer applies once a backlog has begun to fill the gap. If even its first request is refused so for 95 s, the gap looks like a reboot, and has only the lateness window.
  - **Still open**, as an expected failure in test/known: in watermark/03 the watermark stands from 9.5 to about 22 minutes after the first refusal. Each outage restarts that time. Without that hold, the senders to a few overloaded partitions would lose their samples. `TestOneRefusedRequestStopsTheWatermark`. A search for a trigger without a fault or an overload found none: on three nodes of 512 MiB, oversized, malformed, old and future writes, OTLP deltas and writes at the series limit all got a final reply at once.
- **Test:** `TestDelayedProducerWithALongIntervalDoesNotHoldTheWatermarkAfterAFault`, `TestRefusalsKeepTheGapOfABacklogInProgressOpen`, `TestRecurringFaultsDoNotHoldTheWatermarkForARebootedHost`, `TestBacklogOfASendersOwnPauseIsAcceptedDuringRecurringFaults`, `TestBlockedRequestHoldsTheWatermarkOnlyWhileItIsProtected` and `TestBlockedFleetIsProtectedWithoutATimeout`.
- **Cost:** A minority that is refused for over 20 minutes without a break loses its oldest samples. While its request is given up, other refused requests have only the 9 minutes of repeated faults. Reports of cluster version 2 have one more flag.

**Later.** The holds [were replaced](../watermark-holds.md). What was open here is fixed there, or is [a limit](../watermark-limits.md), and its tests are in `internal/watermark`.
