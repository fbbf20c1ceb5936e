# Results with native histograms exceeded the memory limit

- **Found by:** the first run of `TestEveryFunctionStaysWithinTheMemoryLimit`.
- **How it showed:** `rate(h[5m])` over 200 histograms of 500 buckets, at 100,000 steps, took a node of 256 MiB to 493 MiB. `avg_over_time` answered many seconds after its timeout.
- **Cause:** Prometheus's engine, which runs these functions, applies its limit and checks its context only after each series. Its result was in no reservation, and the size of a matrix ignored its histograms, so the slices of a range added up without a bound.
- **Fix:** A matrix counts its histograms. The engine runs only with a reservation for its result, and the steps of one call are bounded by buckets as well as by samples. A range that does not fit runs in slices, as before.
- **Failed attempt:** A check for only one series left 285 MiB with 32 clients.
- **Test:** `TestHistogramsOfAResultCountTowardTheMemoryLimit`.
- **Cost:** An answer whose histograms exceed `--query-max-memory` now gets 422.
