# A catch-up exceeded the template limit of one step

- **Found by:** a model's independent test of [that limit](template-loop-outlives-its-rule.md), before its release.
- **How it showed:** A label template needed a tenth of a rule's operations at each step. After an outage of 150 s the rule failed, and a firing within the outage was never notified.
- **Cause:** The sum covered one batch, and a batch of a catch-up has many steps.
- **Fix:** Each step has its own sum, so its result does not depend on its batch.
- **Test:** `TestEachStepOfACatchUpHasItsOwnOperations`.

## The page was still lost

- **How it showed:** The same case, 300 alerts whose label ranges over a query of 2,000 rows, had no page 180 s after the restart. Release bbeab1f sent it after 95 s.
- **Wrong guess:** The counter's call in each iteration. It is about a quarter of a profile of that template, and bbeab1f has such a call too.
- **Cause:** One timeout of 20 s covered the template queries of a whole batch, and the time between them. A step takes about 1.5 s, so a batch of 14 steps exceeds it. The error is transient, and the next batch repeated the same steps and more. The batch's own timeout of a minute had the same effect on slower templates, and on a correction of many steps.
- **Fix:** Each step has its own timeout. A rule whose labels are expanded at every step ends its batch after 5 s, and keeps what it has applied. That also returns the evaluator to the tenant's other rules. A correction cannot end early, since its steps have one epoch. If it outlasts its batch, its steps become unread, and are applied in parts.
- **Tests:** `TestEachStepHasItsOwnTemplateTimeout`, `TestRuleWithSlowTemplatesCatchesUp` and `TestRuleWithSlowTemplatesAppliesALongCorrection`.
- **Cost:** Each part reads the rows of the remaining steps again.
