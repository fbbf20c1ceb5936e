# A steady lag of 20 s raised `PanedbRuleEvaluationIncomplete`

- **Found by:** a model's independent test, rules/26.
- **How it showed:** The alert fired after 10 minutes, although no step had waited for a minute.
- **Cause:** The wait counted from the first held step, and some step was always held.
- **Fix:** It counts from the publication of the rule's next step.
- **Test:** `TestSteadyLagIsNoLongWait`.
- **Cost:** None.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
