# `sum(sum_over_time())` added windows that hold a histogram

- **Found by:** a model's independent test, answers/03.
- **Showed as:** 6008 for 8, with status 200.
- **Cause:** The single rounding pooled the floats of every window, also of those for which `sum_over_time` has no result.
- **Fix:** Such windows are skipped.
- **Test:** `TestSumOfWindowSumsSkipsMixedWindows` in internal/query.
- **Cost:** None known; speed was not measured.
