# A restart revived the alert of a rule that was removed and added again

- **Found by:** a model's independent test, in a comparison with Prometheus under random edits.
- **How it showed:** The rule of a firing alert with `for: 1m` was removed, and added again before its next step. The node restarted while the alert was pending anew, and paged.
- **Cause:** The step that ends a removed rule's alerts is on no grid. A new evaluator inferred such steps from the alerts' phases, but only outside the ranges of the rule's definitions, and the range of the resumed rule covers it.
- **Fix:** The times of those steps are part of the saved state.
- **Rejected:** Inferring them inside the ranges too. An alert that was waiting at the removal has no phase there, as the second scenario shows.
- **Tests:** "a restart keeps the end of a rule that is removed and restored between two steps" and the scenario after it, in `internal/rules/alerting/testdata/reloads.txt`.
- **Cost:** A new kind of record in the table of alert states, from cluster version 6 on.
