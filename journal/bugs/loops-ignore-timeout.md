# Window functions and regular expressions ignored the timeout

- **Found by:** a model's independent test, limits/02, limits/19.
- **Showed as:** No reply at the timeout, and workers stayed busy after the client had gone.
- **Cause:** The deadline was checked between series and between partitions, but one series takes steps times window length, and one partition takes values times pattern size.
- **Fix:** Kernels check before each long window, and matchers before each value. An interrupted selection or binding is not cached. Prometheus's engine gets bounded slices of steps. Code with no deadline (estimates, filters of shared tiles, the graph) does not run large patterns. One match of one value still cannot be interrupted.
- **Test:** `TestLongLoopsEndAtTheTimeout`, `TestInterruptedMatchChangesNoLaterAnswer` and `TestLongWindowsOfTheFallbackAgreeWithPrometheus` in internal/query.
- **Cost:** One channel poll for each value or long window; not measured.
