# A smoothed or anchored rate reads OTLP deltas as a counter

- **Found by:** a model's independent test.
- **Shows as:** With a delta of 60 every 2 minutes, `rate(orders_total[1m] smoothed)` between two deltas answers 0 instead of 422 `delta-is-no-counter`. The true rate is 0.5.
- **Cause:** `listCounterInputs` looked for deltas only within the window. `anchored` also reads the lookback before it, and `smoothed` those before and after it.
- **Fix:** The check covers what the selector reads, also in a subquery. Rules use the same list.
- **Test:** The cases with both modifiers in `TestRateIsRefusedExactlyIfItReadsADelta`.
