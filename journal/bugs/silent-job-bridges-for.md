# `for` counted steps at which the condition was false

- **Found by:** a model's independent test, rules/02.
- **How it showed:** An alert over `sum by (instance)` fired although its condition held at one step in four, because another job of that instance was silent.
- **Cause:** While a producer is silent, a present row counts and a missing one does not, so a pending alert skipped the steps without a row.
- **Fix:** A row that follows a step that was not applied starts `for` again.
- **Test:** `TestSilentJobOfAnInstanceDoesNotBridgeFor`.
- **Cost:** None.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
