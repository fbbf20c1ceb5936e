# A deletion changes the newest points of a rule over a recorded name (open)

- **Found by:** a tester of the fixes, alerting/04.
- **Showed:** Deleting `{instance="b"}` changed the returned points of `sum(instance:load:max)` from 11 to 1, as on f86673b.
- **Cause:** `findDeletedInputs` lists stored series only, so it misses a deleted recorded series without a stored point.
- **Fix:** None tried.
- **Test:** `test/known/scripts/alerting/04-deletion-changes-points-of-second-rule.py`, an expected failure.
