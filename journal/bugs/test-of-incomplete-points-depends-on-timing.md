# The test of incomplete recorded points depended on timing

- **Found by:** a run of the tests.
- **Showed:** `TestDeletionChangesIncompleteRecordedPoints` sometimes got the correct value 111 instead of the known wrong 110. It did so in 4 of 4 runs with a pause of 7.5 s or more before the deletion.
- **Cause:** Its late producer was already 90 s overdue on the clock. Once the watermark had caught up, that producer was silent, and the deletion stored the step.
- **Fix:** The producer lacks only the newest scrape, which leaves at least 75 s. The test gave 110 in 24 of 24 runs, with pauses of 0, 10 and 45 s. A first fix accepted both values, and so asserted almost nothing.
- **Test:** That one. The bug that it shows is [still open](late-sample-misses-points-after-deletion.md).

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
