# A rule that moved through the ruler API resolved its alerts

- **Found by:** a model's independent test.
- **How it showed:** A client renamed a group by posting the new one and deleting the old one. A firing alert ended, and paged again after its `for`.
- **Cause:** A load compares only two consecutive rule sets. After the first call the copy was a new rule, and the second call removed the rule with the state.
- **Fix:** If a load removes a rule and keeps a younger one with equal name, labels, expression, `for` and `keep_firing_for`, that one continues the older state, and its own ends.
- **Test:** "a rule that is copied to another group, and then removed from the first, keeps its alerts" in `internal/rules/alerting/testdata/reloads.txt`.
- **Not changed:** A deletion before the post ends the alerts, since the cluster then lacks the rule.
