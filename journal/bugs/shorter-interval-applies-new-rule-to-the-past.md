# A shorter interval applied the new rule to the time before the reload

- **Found by:** a model's independent test, pacing/06.
- **Showed:** One reload shortened the interval and lowered the threshold. An alert started and ended at times before the reload.
- **Cause:** `listDueSteps` started the new definition at the old one's last step, not at the reload.
- **Fix:** A definition's steps start after the end of the revisions before it, unless those were abandoned.
- **Still open, by reading:** A rule with prerequisites (it reads `ALERTS`, or an earlier rule reads its `ALERTS`) skips no step, because rules that wait for each other must agree on their steps.
- **Test:** `TestShorterIntervalAddsNoStepBeforeTheReload`.
- **Cost:** None expected; not measured.
