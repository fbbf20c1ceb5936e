# `timestamp(x @ t offset d)` differed from Prometheus

- **Found by:** a review of the docs (KB45), then a model's independent test, known-core/12.
- **Showed as:** With an offset of 6m there was a point where Prometheus has none. With -30s it was t + 30, where Prometheus gives t.
- **Cause:** panedb applied both modifiers. Prometheus selects samples with both, and then evaluates `timestamp` at t, so it sees only those that are in both lookback windows. The script expects t for an offset of 2m, which only a store that ignores the selected range gives; over its own storage Prometheus gives t - 120.
- **Fix:** That call keeps its modifiers, and runs on Prometheus's engine over exactly the selected samples.
- **Test:** `TestTimestampWithBothModifiersAgreesWithPrometheus` in internal/query, against Prometheus's TSDB.
- **Cost:** The call gathers raw samples of one lookback window; not measured.
