# A test of the summaries' memory failed now and then

- **Found by:** a run of the test suite under load.
- **Showed as:** `TestSummariesGiveWayToALastingNeedOfWrites` found no free bytes after the demotion, in 17 of 1,000 runs.
- **Cause:** The test. A summary is warm at the end of its fill, and the next dispatch charges its tiles to the budget. If the test took all free bytes in between, it took those of the tiles too, so their demotion freed none. With each dispatch delayed by 200 ms, 10 of 10 runs failed.
- **Fix:** The test waits until the tiles are charged. It then passed 1,000 runs, and 10 with the delay.
  - Failed: observing the capacity before the burst, which `SetPlan` already does. 13 of 1,000 runs still failed.
- **Cost:** None.
