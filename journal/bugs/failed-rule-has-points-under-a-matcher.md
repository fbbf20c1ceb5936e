# A recording rule that fails for duplicate labels has points under a matcher

- **Found by:** a model's independent test. Release 60c1749 has it.
- **State:** Fixed for subqueries, and open for `__type__` and `__unit__`.
- **Shows as:** One host's series changes, so the rule's expression gives 422. At one epoch, `recorded` has the other host's last point from before that, 865, but `recorded{instance="b"}` has 1000, and `count(recorded)` is 3 for two series.
- **Cause:** A read evaluates only the selected part of an unstored point, unless `ListRisks` gives a reason to check the whole rule. That presumes that the rows of an operand differ in more than their name.

## A union in a subquery

- **Trigger:** `max_over_time((load or renamed_load)[5m:15s])` while a metric is renamed.
- **Fix:** A rule with such a union whose rows can have names is always checked, as one with any other risk in a subquery is. All three reads then agreed on a real node, and the rule's health was `err`.
- **Cost:** A count of the rule's series at each step. A model's independent test measured 3.3 s instead of 27 ms for the first read of one of 60,000 series. If the whole rule exceeds `--query-max-memory`, and so has the health `err` anyway, such a read now gets 422 after 1 to 2 s. The fix stays, since the old answer was wrong.
- **Test:** `TestListRisks`.

## Type and unit labels

- **Trigger:** `max_over_time(load[5m])` while a sender begins to add `__type__`. The health stays `ok`.
- **Attempt:** Two more risks for each selector outside an aggregation, which select the series with either label. The real node's answers did not change.
- **Wrong guess:** That the missing risk was the only cause. From reading, the check itself succeeds: it is a `count`, and a plain aggregation [takes such series as separate inputs](panes-hide-a-type-duplicate.md).
- **Test:** `TestRuleThatFailsForATypeLabelHasPointsUnderAMatcher` is the expected failure.
