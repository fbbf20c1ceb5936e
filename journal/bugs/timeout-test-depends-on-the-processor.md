# `TestLongLoopsEndAtTheTimeout` failed on a fast processor

- **Found by:** a run of the package's tests on an AMD EPYC machine.
- **Showed as:** `sum(rate(native[200s]))` was answered within its 200 ms, where the test expects a timeout.
- **Cause:** the test is wrong, not the product. Since native histograms are read by column, partitions compute that rate from the two ends of each window, so the query has no long loop there.
- **Fix:** that query may succeed when partitions compute it, and must still time out on raw samples. `sum(avg_over_time(native[200s]))` is new, and has the long loop over histograms at both levels.
