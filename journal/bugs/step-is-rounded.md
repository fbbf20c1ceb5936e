# A fractional step was rounded, where Prometheus truncates it

- **Found by:** a model's comparison with Prometheus. `time()` over an hour with step 3600/7 had 7 points instead of 8.
- **Cause:** One function parsed times and durations. Prometheus rounds the fraction of a time, and truncates a duration.
- **Fix:** `step` and `lookback_delta` are truncated, `timeout` keeps its nanoseconds, and a time's fraction is rounded apart from its seconds: `1700000000.0005` was 1 ms later than in Prometheus. A negative `lookback_delta` means the default, as there.
- **Kept:** `timeout=0` still means the default, a step under 1 ms is refused, and a positive lookback is at least 1 ms.
- **Test:** `TestTimesAreRoundedAndDurationsTruncatedAsInPrometheus`.
