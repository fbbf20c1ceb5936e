# A subquery in partitions lost the rows of a join

**Found by** `TestRowsEqualPrometheus` and `TestPushedSubqueriesEqualRawEvaluation` with other seeds than their usual ones.

**Symptom.** `max_over_time((used / ignoring (zone) quota)[3d:1m])` was empty if the two series had no `instance` and lay in different partitions. Duplicate matches gave no error.

**Cause.** A shard in which the subquery had no result row did not evaluate its input, which is what finds both conditions.

**Fix.** It evaluates the input whenever that has a step. The version of tile files is raised, so that stored answers with the error are dropped.

**Test.** `TestPushedSubqueryEvaluatesAJoinWithoutLocalRows` in internal/query.

**Cost.** Such a shard now scans its series, as it does without a subquery; not measured. Stored tiles are computed again after the upgrade.
