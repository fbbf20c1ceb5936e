# A rate reads OTLP deltas that its check has not covered

- **Found by:** a model's independent test.
- **Shows as:** With a delta of 60 every 2 minutes, `rate(orders_total[1m] smoothed)` between two deltas answers 0 instead of 422 `delta-is-no-counter`. The true rate is 0.5.
- **Cause:** `listCounterInputs` looked for deltas only within the window. `anchored` also reads the lookback before it, and `smoothed` those before and after it.
- **Fix:** The check covers what the selector reads, also in a subquery. Rules use the same list.
- **Wrong guess:** That this was all. The same test then found four more ways: `last_over_time` in a subquery or a recording rule, a longer `lookback_delta`, and `@ start()` in a subquery with an offset. The check now follows the four window functions that return a sample unchanged, and takes the request's lookback and each `@`.
- **Tests:** `TestRateIsRefusedExactlyIfItReadsADelta`, `TestRateOverARecordedCopyOfDeltasIsRefused`.
- **Regression, repaired:** Another independent test found that this refused a counter that deltas only filter, as in `rate((counter and on (job) max_over_time(deltas[5m]) > 0)[2m:])`. Only the check through rules had followed the values. Both now use `PassesValues`, so `count(deltas)` in a subquery is no longer refused either. The check through rules also takes a computed `offset` and a fixed `@`.
- **From reading:** The check through rules ignores `smoothed` and `anchored` in a rule.
