# The end of a reader's wait raised the node's own alert

- **Found by:** a model's independent test, in 5 of 5 runs.
- **How it showed:** One host was silent for 90 s, and `count(ALERTS{...}) < 2` waited for it. `PanedbRuleEvaluationIncomplete` then fired briefly: "has not run its step, which has been due for 1m24s".
- **Cause:** From reading, and then a unit test: the cause of the wait was cleared when the batch was planned, and the rule counted as running only once that began. In between, the whole wait was an unexplained delay.
- **Fix:** The 30 s start again when a reported wait ends.
- **Test:** `TestReaderWhoseWaitHasJustEndedIsNotReported`.
- **Cost:** None expected.
