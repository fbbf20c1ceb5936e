# A subquery in partitions lost the rows of a join

- **Found by:** `TestRowsEqualPrometheus` and `TestPushedSubqueriesEqualRawEvaluation` with other seeds: 10 of 32 failed, and none of the 6 usual ones. Release 0.7.0 fails the latter alike.
- **Showed as:** `max_over_time((used / ignoring (zone) quota)[3d:1m])` was empty if the two series had no `instance` and lay in different partitions. Duplicate matches gave no error.
- **Cause:** A shard in which the subquery had no result row did not evaluate its input, which is what finds both conditions.
- **Fix:** It evaluates the input whenever that has a step.
- **Test:** `TestPushedSubqueryEvaluatesAJoinWithoutLocalRows` in internal/query.
- **Cost:** Such a shard now scans its series, as it does without a subquery. Not measured.
