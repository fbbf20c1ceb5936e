# A shorter interval stalled a rule for 5 minutes

- **Found by:** a model that read the code for [another bug](shorter-interval-applies-new-rule-to-the-past.md), and then by unit tests.
- **Showed:** A rule stood still until its revision was abandoned, if it read its own `ALERTS` and had a held step at the reload, or if two reloads followed each other within one interval. A held reader also saw the same step of a later rule, and fired early.
- **Cause:** `savedTimes.getLimit` took a rule's next step from its newest interval, so a later rule's revision could not be made to wait for its reader. `selectRevision` counted the steps of a revision from the rule's last step, not from the end of the revision before.
- **Fix:** Both follow the revisions in order, and every revision of a later rule waits for its reader.
- **Limit:** Other rules do not know that a revision was abandoned. Rules that were held for over 5 minutes across several changes of their intervals can wait for each other until the later revisions are abandoned too. In 400 simulated runs with random reloads, holds and failovers, 36 were behind 3 minutes after the last reload, against 81 before; none was after 9 minutes.
- **Test:** `TestHeldStepOfALongerIntervalRunsWithItsReaders`, `TestHeldReaderMissesTheSameStepOfALaterRuleWithALongerInterval`, `TestRevisionWithoutAStepDelaysNoLaterOne`.
- **Cost:** None expected; not measured.
