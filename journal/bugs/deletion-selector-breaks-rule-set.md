# A deletion's selector made the rule set unreadable

- **Found by:** a model's independent test, points/01.
- **Showed:** After a deletion by a label value with U+FFFD, restarted nodes had no rules.
- **Cause:** The record of the deletion had the selector as Prometheus prints it, which does not parse again.
- **Fix:** It is escaped, and parsed before it is written.
- **Test:** `TestDeletionByTheReplacementCharacterKeepsTheRules`.
- **Cost:** None.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
