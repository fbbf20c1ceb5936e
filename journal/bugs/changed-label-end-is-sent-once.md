# After a label edit, ends were sent once

- **Found by:** a tester of the fixes, alerting/09.
- **Showed:** The ends of the alerts with the old label were not resent.
- **Cause:** The fix of `removed-rule-resends-ends.md` compared only the rules' names.
- **Fix:** Ends are resent if the two rules have different constant values of a label. Not covered: a label that was added, removed or is a template, for which the alerts can be the same.
- **Test:** `TestEndsAreResentAfterALabelChange`.
- **Cost:** None known.
