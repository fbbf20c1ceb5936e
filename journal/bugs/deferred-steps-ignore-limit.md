# Deferred steps ignore a rule's `limit` (open)

- **Found by:** a tester of the fixes, alerting/08.
- **Showed:** With `limit: 3`, ten rows at each step and one host 40 s late, that host's alert fires. On f86673b it does not.
- **Cause:** `application.applyStep` compares the limit with the rows of the deferred task, which is filtered by instance.
- **Fix:** None tried. A deferred step of a rule with a limit would have to count all rows.
- **Test:** `test/known/scripts/alerting/08-deferred-steps-ignore-limit.py`, an expected failure.
