# A deleted sample hid its replacement from recording rules

- **Found by:** a model's independent test, fences/02.
- **Showed:** A value of 1000 was deleted, and 2 was written at its timestamp. `sum(load)` was 2, and its recorded point 1000.
- **Cause:** At equal timestamps, `mergeRetainedSamples` preferred the deleted sample.
- **Fix:** It prefers the stored sample, and then that of the newest deletion. Rules beyond the limits of retained samples still follow no late sample.
- **Test:** `TestReplacementOfADeletedSampleCorrectsTheRecordedPoint`.
- **Cost:** None.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
