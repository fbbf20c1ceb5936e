# Over the budget of ended alerts, late firings were dropped silently

- **Found by:** a model's review of the stated limits.
- **How it showed:** A rule that had forgotten its ended alerts ignored the rows that late samples gave its earlier steps, with no error, log line or metric (A3).
- **Cause:** Such a row can belong to a firing that was notified and forgotten, so it starts nothing. Nothing reported that.
- **Fix:** The evaluation that drops such a row fails with `alert-limit`, which names the step and the flag.
- **Wrong guess:** That the timeline's start time shows it. The state of release 7a90b46 has a late start time too, so every upgrade from it would have reported the limit.
- **Test:** `TestEndedAlertsStayWithinTheBudget`.
- **What remains:** The firing is still not notified, and a node that takes the rule over does not report it.
  That breaks A2. A fix would read from `ALERTS` whether such a row's firing was notified; it was not tried. `TestLateSamplesStartNoAlertOverTheBudgetOfEndedAlerts` is the expected failure.
