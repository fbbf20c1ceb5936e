# Stored points lacked the stale markers after a failed step

- **Found by:** a model's independent test, rules/17.
- **Showed:** `count(name)` was 1 while computed and 2 once stored, if a series ended while the rule was over its `limit` at a batch's boundary.
- **Cause:** The search for the last successful step followed only errors of the query, not the failures that converting its result finds.
- **Fix:** The search uses the converted part's failures.
- **Test:** `TestStoringKeepsTheStaleMarkersAfterFailedSteps`.
- **Cost:** None.
