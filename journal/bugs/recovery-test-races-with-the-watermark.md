# The test of a stale survivor races with the watermark

- **Found by:** a model, in runs with a pause of up to 8 s before every fifth request of the test.
- **Shows as:** `TestNoAnswerCoversLessAfterTheForcedRecoveryOfAStaleSurvivor` got 200 instead of 503 in 2 of 6 such runs, and in none of 11 without pauses. Both answers had a watermark at the clock, so they were correct.
- **Cause:** the test's, not the product's. The watermark follows the clock once the silent sender is overdue, about 6 s after the recovery. In one of the two runs it did so at once; the pauses had made the sender irregular. The test needs two queries with a timeout of 1 s each, and the status, to end before that.
- **Undone:** the test accepted a watermark at or above the time of the survivor's restart, and then repeated the scenario, up to four times, until a run showed the refusals. An independent review found that weaker: it is a rerun until the test passes, and the test had never failed without added pauses.
- **Rejected:** accepting a current watermark without another run. It would pass a recovery that moves the watermark to the clock, and so refuses the senders' backlogs.
- **State:** the test is unchanged. It can fail if it stalls for about 4 s right after the recovery.
