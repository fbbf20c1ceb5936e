# A reload raised `PanedbRuleEvaluationIncomplete` on a healthy node

- **Found by:** a model's independent test of the report of rules that do not advance, before its release.
- **How it showed:** A group was added again 85 s after its removal, or lost its `query_offset`. The node's own alert fired until the rule's first batch.
- **Cause:** A step counted as due from the time at which the watermark had passed it, although the rule had not had that step then.
- **Fix:** The delay counts from the start of the rule on its node, or from the last change of its steps.
- **Test:** `TestStepsThatAReloadMakesDueAreNotReportedAsOverdue`.
