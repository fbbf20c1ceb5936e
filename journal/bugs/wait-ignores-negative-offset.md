# A step does not wait for the samples of a negative offset

- **Found by:** a model's independent test, waits/05.
- **Showed as:** `absent_over_time(load[30s] offset -1m)` with `query_offset: 1m` fired while its three producers were 40 s late.
- **Cause:** The wait compares the producers' progress with the step's time, without the rule's lookahead.
- **Not fixed.** Nothing was tried. The limits of deferred steps and of the waits after a fault need the same shift.
- **Test:** `waits/05` in test/known is the expected failure.

## Closed by [recomputed alerts](../recomputed-alerts.md)

The times of a gap are shifted by its selector's offset. The scenario "a negative offset waits for later samples" in `internal/rules/alerting/testdata` replaces the expected failures above.
