# A reader of a later rule sees a point that is exactly 5 minutes old (open)

- **Found by:** `TestRecordedPointsFollowAStepwiseEvaluation`.
- **Showed:** `count(r)`, before the rule of `r` in its group, counted a series for one step more than Prometheus. The series had no stale marker, because its last points were deleted.
- **Cause:** The reader hides the points of its own step with `offset 1ms`, which also moves the start of the lookback.
