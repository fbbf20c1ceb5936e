# Readers of ALERTS miss a firing alert whose steps are deferred

- **Found by:** a model's independent test, recounts/02.
- **How it showed:** One job of a host ended without stale markers, and a firing alert over `max by (instance)` then lacked its row at one step. 5 minutes later `count(ALERTS{...}) > 0` resolved, and a rule with `unless ALERTS{...}` paged.
- **Cause:** A regression of [deferring all steps after a missing row](silent-job-loses-alert-transitions.md). `ALERTS` gets only applied steps, and its readers wait for sending producers, not silent ones. Their steps are not revised.
- **Why the deferral stays:** Without it, any such alert that ended and started again within 10 minutes lost its second page for good. This bug needs the same trigger within the first 5 of those minutes, and also a rule that reads `ALERTS`.
- **Rejected:** Letting readers wait for silent producers delays their pages by 10 minutes whenever a job ends. Not deferring while `keep_firing_for` covers the missing rows helps only such rules, and leaves a permanent gap in `ALERTS`. A whole fix needs limits for each rule, from the producers that it reads.
- **Test:** `TestReaderOfAlertsMissesTheDeferredStepsOfAFiringAlert`, an expected failure.

## Closed by [recomputed alerts](../recomputed-alerts.md)

No step is deferred any more. The scenario "a reader of ALERTS does not resolve while the alert's producer is silent" in `internal/rules/alerting/testdata` replaces the expected failure above.
