# After a deletion of the alert rules' markers, the next deletion changed recorded points

- **Found by:** a model's independent test, history/03.
- **Showed:** After a deletion of `{__name__=~"panedb_.*"}`, the deletion of one input changed all unstored points of a rule that reads `ALERTS`.
- **Cause:** The fix of `deletion-stores-incomplete-points.md` reads the alert rules' progress, and only that of recording rules was protected.
- **Fix:** While there are recording rules, a deletion also spares `panedb_rule_evaluated`, `panedb_rule_deferred` and `panedb_rule_delivered`.
- **Test:** `TestDeletionKeepsTheMarkersOfAlertRules`.
- **Cost:** Those series cannot be deleted then.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
