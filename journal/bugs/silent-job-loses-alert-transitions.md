# A silent job made an alert lose an end and the next start

- **Found by:** a model's independent test, collectors/01.
- **How it showed:** One job of a host ended without stale markers. In the next 10 minutes, an alert over `max by (instance)` of another job ended and started again. Alertmanager got neither.
- **Cause:** A row without `job` belongs to every producer of its instance, so the steps at which it was missing were deferred. The next present row moved the alert past them, and no replay covered them.
- **Fix:** Once a step of a firing alert is deferred, its later steps are too, and all are replayed in order. **Still open:** the end and the start wait for the silent job, for up to 10 minutes, although the rule does not read it. At cluster version 1, whose state has no limits of silent producers, a takeover in that time still loses them.
- **Not tried:** Limits for each rule, from the jobs that its selectors allow. All rules share one report, which also gives their replay ranges and saved state, and a selector with no `job` matcher would not gain.
- **Test:** `TestSilentJobOfAnInstanceLosesNoTransition`, whose first assertion is the expected failure.
- **Cost:** `ALERTS` gets the samples of the second incident only at the replay. After 5 minutes, queries and [rules that read `ALERTS`](deferred-alert-leaves-alerts-series.md) lack the alert until then.

## Closed by [recomputed alerts](../recomputed-alerts.md)

An alert waits only for the series that it reads. The scenario "a silent job holds no alert of its instance" in `internal/rules/alerting/testdata` replaces the expected failures above.
