# A reader of `ALERTS` ran ahead of its input after a reload

- **Found by:** a model's independent test, stops/01. The cases of removed rules and of a lagging minority were found by reading, and then by unit tests.
- **Showed:** Steps were overdue at a reload that lengthened the interval, raised the `query_offset`, or removed or relabeled the rule that is read. `m > 0 unless on () ALERTS{alertname="Source"}` paged, and a rule that needs Source's alert missed it.
- **Cause:** `savedTimes.getLimit` took the input's next step and offset from its new definition, and a removed rule was no prerequisite. After a raised offset, deferred steps were not applied before the rule's next step.
- **Fix:** A reader also waits for the unsaved steps of its inputs' revisions, removed rules included, until those are abandoned. A rule with revisions and an offset applies deferred steps between its steps.
- **Limit:** Only a rule's next step saves that its deferred steps are complete, so readers wait for those for at most 2.5 minutes after the reload. The same step of a removed rule comes first even if it followed the reader, unless it reads `ALERTS` itself; then it does not come before a current reader's. At cluster version 1 no reader waits for a removed rule, whose node may be of release f86673b and skip its steps; `TestReaderRunsAheadOfARemovedRuleDuringAnUpgrade` is an expected failure.
- **Test:** `TestReaderWaitsForTheHeldStepsOfARevision`, `TestReaderWaitsForTheDeferredStepsOfARevision`, `TestReaderWaitsForTheHeldStepsOfARemovedRule`. `TestReaderDoesNotWaitForAnAbandonedRevision`, `TestRemovedRulesThatReadEachOtherDoNotDeadlock` and `TestRemovedRuleDelaysNoLaterStepOfItsReader` guard against stalls.
- **Cost:** A reader can wait those 2.5 minutes if a minority lagged at such a reload, and 5 minutes if the input abandoned a revision as too costly. Not measured.
