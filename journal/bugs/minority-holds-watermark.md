# One sender can hold the watermark after a fault

All three are **still open**, and their tests are expected failures in test/known. A model's independent tests found them. Each shows as an old watermark and 503 for instant queries.

- **watermark/01:** a producer with a long interval and a delay near the lateness window holds the watermark in each interval after a restart. Its hold counts from its newest sample, not from its next one. Failed: counting from the next one if its delay is constant, with or without a check for gaps; `TestNoFaultCountsAgainstASender` then loses samples. Test: `TestDelayedProducerWithALongIntervalHoldsTheWatermarkAfterAFault`.
- **watermark/02:** each 503 restarts the timeout of the gap that a rebooted host left, because that gap looks like a backlog. No fix was tried. Test: `TestRecurringFaultsHoldTheWatermarkForARebootedHost`.
- **watermark/03:** a request that gets 503 for 100 s is an outage, with no end. That protects its sender's samples; the fix is to admit a large request eventually, and was not tried. Test: `TestOneRefusedRequestStopsTheWatermark`.
