# A reload changed the steps that were waiting

- **Found by:** a model's independent test, steps/01, delays/06 and known-rules/36.
- **How it showed:** An event ended, and a reload followed while its steps waited for a fault's retries or for a lagging producer. A rule with a raised threshold or new labels never paged, and one with a lowered threshold did.
- **Cause:** The evaluator applied an edit from the rule's next step, and dropped a removed rule's remaining steps.
- **Failed attempt:** The evaluator kept the old rule in memory until its held steps had run. That was lost in a takeover, or if the reload moved the rule (delays/06), and did not cover deferred steps (known-rules/36).
- **Fix:** The rule set keeps each alert rule's recent definitions, with the watermarks of their reloads (`Revision`). A step, new or deferred, uses the one of its time. At cluster version 1 they are only in the evaluator's memory.
- **Still open:** A rule that is removed, or gets other labels, drops its deferred steps. Evaluating them would send its starts after the ends that the removal has sent, and after the equal alerts of its replacement; postponing those ends would hold the replacement's pages for all producers. Neither was built.
- **Test:** `TestReloadChangesNoHeldStep` and `revisions_test.go`. `known-rules/36` in test/known, which now changes a label, is the expected failure.
- **Cost:** The edit or removal of a rule that waits or catches up takes effect up to 5 minutes later. The rule set has a new optional field; an old definition stays in it until a reload at least 15 minutes later.

## Closed by [recomputed alerts](../recomputed-alerts.md)

A removed or relabeled rule keeps its steps until they are settled. The scenario "a removed rule pages for its lagging producers" in `internal/rules/alerting/testdata` replaces the expected failures above.
