# A long window was split into unbounded panes

- **Found by:** a model's independent test, answers/06, limits/13.
- **Showed as:** `quantile_over_time_by` over `[50y]` took several times `--memory-limit` with 40 samples.
- **Cause:** The window became 15 s panes, and each costs about 90 bytes even without cells.
- **Fix:** A read uses at most 2^18 panes, and 2^13 for each step, and reserves them. Otherwise it evaluates whole windows.
- **Test:** `TestLimitsPrecedeAllocation` in internal/query.
- **Cost:** Windows over 45 days, or over 34 hours per step, share no panes; not measured.
