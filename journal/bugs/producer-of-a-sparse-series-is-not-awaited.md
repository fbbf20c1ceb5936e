# No step waits for the producer of a sparse series

**Found by** a model's independent test, collectors/08.

**Symptom.** A producer writes one series every 7 minutes, and is 60 s late around one of its samples. `absent_over_time` over 7m20s pages falsely.

**Cause.** `listProducerSteps` looks for a selector's producers in the last 5 minutes, or from 150 s before the oldest lag, whatever the rule's window. The set is empty.

**Attempts.** Listing the whole window makes the step wait, but only the producers that are behind then count, so one of 20 holds it (`TestMinorityOfASparseSelectorHoldsNoStep`). Counting all producers of the window includes those whose series have ended: after 19 of 20 had sent stale markers, no step waited for the last. Both would also scan long windows at every pane in which a producer lags.

**Test.** `TestOnlyProducerOfASparseSelectorIsNotAwaited` in `internal/rules`, an expected failure.

## Closed by [recomputed alerts](../recomputed-alerts.md)

Each series predicts its next sample from its own intervals. The scenario "a sparse series is awaited" in `internal/rules/alerting/testdata` replaces the expected failures above.
