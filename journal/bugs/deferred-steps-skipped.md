# The deferred steps of a lagging producer were skipped or late

- **Found by:** a model's independent test, rules/15, known-rules/05, known-rules/16 and known-rules/19; KB10.
- **How it showed:** An alert was never sent if its series first appeared in a backlog, or if over 100 producers caught up together. With `interval: 5m`, a lag of seconds delayed a start by 5 minutes. `count(ALERTS{...})` fired on the last state of a lagging producer's alert.
- **Cause:** To save work, steps were replayed only for producers known to have a series of the rule, not for brief lags of a large fleet, and only with the rule's next step. Readers of `ALERTS` without producer labels ignored deferred steps.
- **Fix:** Every producer's steps are replayed, as soon as it progresses. Every reader of `ALERTS` waits for them.
- **Test:** `TestBacklogStartsAlertOfNewSeries`, `TestDeferredStepDoesNotWaitForTheNextInterval`, `TestAggregateOfAlertsWaitsForDeferredSteps`.
- **Cost:** While any producer lags, each rule with producer labels runs one more query per pane, restricted to those instances; CPU was not measured. An aggregate over `ALERTS` is as late as its slowest sending producer.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
