# A removed node paged for a healthy cluster

- **Found by:** a model's independent test.
- **How it showed:** A dead node was removed, and its machine booted again. It sent `PanedbRuleEvaluationIncomplete` for as long as it ran.
- **Cause:** A node without epochs reports an outage unless its own map shows it as removed, and a removed node gets no map.
- **Fix:** A node that has received `node-removed` raises no alert, and so renews none.
- **Test:** `TestSurvivorWithoutRulesReportsTheOutage`.
