# After a label edit, ends were sent once

- **Found by:** a model's independent test, alerting/09.
- **Showed:** The ends of the alerts with the old label were not resent.
- **Cause:** The fix of `removed-rule-resends-ends.md` compared only the rules' names.
- **Fix:** A first fix compared constant labels, and missed those that were added, removed or templates. The removed rule now [runs with its replacement](removed-rule-end-overtakes-start.md), and resends each end unless that rule has the same alert. It resends none if such a rule is on another node, or has a label that is also an external one.
- **Test:** `TestEndsAreResentAfterALabelChange`, `TestEndsAreResentUnlessTheNewRuleHasTheAlert`.
- **Cost:** None known.
