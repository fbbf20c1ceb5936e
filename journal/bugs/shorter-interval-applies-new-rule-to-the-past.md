# A shorter interval applied the new rule to the time before the reload

- **Found by:** a model's independent test, pacing/06. The cases of rules that read `ALERTS` were found by reading.
- **Showed:** One reload shortened the interval and lowered the threshold. An alert started and ended at times before the reload.
- **Cause:** `listDueSteps` started the new definition at the old one's last step, not at the reload. The first fix left out the rules with prerequisites (they read `ALERTS`, or an earlier rule reads theirs), which would have waited for each other's skipped steps.
- **Fix:** A definition's steps start after the end of the revisions before it, unless those were abandoned. A rule with prerequisites and those that wait for it take the skipped time from the rule set, by `findRevisionStep`. The search for a rule's last marker covers the intervals of its revisions.
- **Still open:** At cluster version 1 the rule set has no revisions, so a rule with prerequisites skips no step. Nodes of release f86673b would wait for it.
- **Test:** `TestShorterIntervalAddsNoStepBeforeTheReload`, `TestShorterIntervalAddsNoStepToRulesThatWaitForEachOther`, `TestReaderFindsTheLastStepOfALongerInterval`. `TestShorterIntervalAddsStepsToAReaderOfAlertsDuringAnUpgrade` is an expected failure.
- **Cost:** A longer read of markers while a rule has revisions; not measured.

**Later.** Nodes no longer serve at cluster version 1, so the open part and its expected failure are gone.
