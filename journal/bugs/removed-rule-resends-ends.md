# A removed rule resent its ends without end, and kept its error

- **Found by:** a model's independent test, rules/01 and rules/13.
- **How it showed:** After a group was renamed, the old rule resolved the new rule's alert every minute. A failing rule that was removed kept `PanedbRuleEvaluationIncomplete` firing.
- **Cause:** Ends expired by the rule's last step, and health changed at a step. A removed rule has no further steps.
- **Fix:** Its ends expire by the watermark, and are not resent while a current rule has its name. Its health is not reported.
- **Test:** `TestEndsOfARemovedRuleExpire`, `TestRemovedRuleIsNotReportedAsFailing`.
- **Cost:** None.
