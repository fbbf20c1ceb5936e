# A catch-up exceeded the template limit of one step

- **Found by:** a model's independent test of [that limit](template-loop-outlives-its-rule.md), before its release.
- **How it showed:** A label template needed a tenth of a rule's operations at each step. After an outage of 150 s the rule failed, and a firing within the outage was never notified.
- **Cause:** The sum covered one batch, and a batch of a catch-up has many steps.
- **Fix:** Each step has its own sum, so its result does not depend on its batch.
- **Test:** `TestEachStepOfACatchUpHasItsOwnOperations`.
- **Open:** The test's case has 300 alerts whose label ranges over a query of 2,000 rows. It no longer fails, but its page had not come 180 s after the restart, where bbeab1f sent it after 95 s. Not traced. The counter's call in each iteration probably slows the catch-up.
