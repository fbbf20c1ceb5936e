# The test of a stale survivor raced with the watermark

- **Found by:** a model, in runs with a pause of up to 8 s before every fifth request of the test.
- **Showed as:** `TestNoAnswerCoversLessAfterTheForcedRecoveryOfAStaleSurvivor` got 200 instead of 503 in 2 of 6 such runs, and in none of 10 without pauses. Both answers had a watermark at the clock, so they were correct.
- **Cause:** the test was wrong, not the product. The watermark follows the clock once the silent sender is overdue, about 6 s after the recovery, and sooner if the sender was irregular. The test needed two queries with a timeout of 1 s each, and the status, to end before that.
- **Fix:** every answer must have a watermark at or above the time of the survivor's restart. That is at least the earlier answer's. If the watermark was already current, the scenario runs again, up to four times, until a run shows both refusals and the status. So a recovery that moves the watermark to the clock still fails the test.
- **Rejected:** accepting a current watermark without another run. It would pass such a recovery, which refuses the senders' backlogs.
- **Test:** that test. It fails on a build whose queries ignore the bound.
- **Cost:** a minute for each further run.
