# Deferred steps ignored a rule's `limit`

- **Found by:** a model's independent test, alerting/08.
- **Showed:** With `limit: 3`, ten rows at each step and one host 40 s late, that host's alert fired. On f86673b it did not.
- **Cause:** `application.applyStep` compares the limit with the rows of the deferred task, which was filtered by instance.
- **Fix:** The deferred steps of a rule with a limit read all rows.
- **Test:** `TestDeferredStepsCountAllRowsAgainstTheLimit`.
- **Cost:** While a producer lags, such a rule evaluates each step again in full; not measured.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
