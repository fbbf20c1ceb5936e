# A reader of a later rule saw a point that was exactly 5 minutes old

- **Found by:** `TestRecordedPointsFollowAStepwiseEvaluation`. 7a90b46 has the same rewrite.
- **Showed:** `count(r)`, before the rule of `r` in its group, counted a series for one step more than Prometheus. The series had no stale marker, because its last points were deleted.
- **Cause:** The reader hides the points of its own step with `offset 1ms`, which also moves the start of the lookback.
- **Fix:** The instant selector is intersected with `last_over_time` of the true window. That function alone would ignore stale markers. `absent` and `timestamp` keep their meaning. Rules with an interval of 5 minutes or more no longer make their readers sequential, which had avoided the same error.
- **Test:** `TestReaderOfALaterRuleSeesNoExpiredPoint`. The property test's reader has an instant and a range selector.
- **Cost:** Such a reader reads 5 minutes of its input instead of one step. Not measured.
