# An edit to an aggregate drops the deferred steps of the old rule

- **Found by:** a model's independent test, pacing/05.
- **Showed:** One of five producers is 60 s late, and `load > 90` becomes `max(load) > 99`. Its event before the reload pages nobody.
- **Cause:** `deferredTasks.addSteps` returns if the present rule lacks `hasProducerLabels`, before it looks at the revisions.
- **Fix:** None was attempted. Removing that condition is not enough: the last deferred task would evaluate the aggregate over the lagging instances only, and `putRecords` saves no lag for such a rule.
- **Test:** A script, since removed, was its expected failure.

## Closed by [recomputed alerts](../recomputed-alerts.md)

Each definition keeps its steps until they are settled, also after a removal. The scenario "a rule that becomes an aggregate pages for the earlier steps of a lagging producer" in `internal/rules/alerting/testdata` replaces the expected failures above.
