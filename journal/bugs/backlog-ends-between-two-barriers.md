# A backlog ended between two barriers, and a sender that gained lost samples

- **Found by:** `checkHoldEnds`, for history `all-late/random/498` of `TestSurvey`. The assertion [was loosened](irregular-producer-holds-the-watermark-for-good.md#the-deadline) on the guess that the age peaks late. A model traced the history later, and the guess was wrong.
- **How it showed:** a gateway with four late series catches up at 1.05 times the clock's rate, after an outage of 12 minutes. 18 minutes later the watermark's age fell from 732 to 268 s in one round, and the next samples were too late. It then stood until it had the age that the sender needs, and the assertion measured the gains from the wrong low.
- **Cause:** `measureLag` extends the backlog to the newest scrape only when the producer's position has moved. Here the position was the oldest gap, which stood while newer scrapes arrived. That gap timed out later in the same barrier, and left the settled scrape at the end of the backlog. For one round the producer had no backlog, and the watermark cannot go back.
- **Fix:** if the timeout of a gap ends the backlog of a confirmed catch-up, the same barrier measures the lag again, as the next one would. `checkHoldEnds` has its first version again: the age from which a gain counts may rise for 100 s.
- **Failed:** extending the backlog at every barrier while the position is a slower queue. A producer 9 minutes behind, with several scrape paths, then kept the watermark old for longer: seed 215 of `TestRandomHistoriesMeetTheContract`.
- **Test:** `TestBacklogDoesNotEndWhenTheOldestGapOfACatchUpTimesOut`.
- **Measured:** `TestSurvey` with 1,000 seeds: 139 of 40,000 histories have a refusal instead of 140, and none is new. All pass the restored assertion.
- **Cost:** the counts of histories with an old watermark did not change.
