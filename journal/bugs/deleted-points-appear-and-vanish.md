# Points in a deleted range appeared, and vanished when they were stored

- **Found by:** a model's independent test, history/04.
- **Showed:** Two rules recorded one name, one with `query_offset: 2m`. After a deletion of the name, 8 points appeared in the deleted range, and were gone 15 minutes later.
- **Cause:** Each rule had its own end of the deleted range. Queries applied the rule's, and writes the greatest of the name.
- **Fix:** All rules of the name get the greatest.
- **Test:** `TestDeletionOfANameWithTwoQueryOffsetsGivesEqualComputedAndStoredPoints`.
- **Cost:** The delayed rule's held-back steps in the deleted range are deleted too.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
