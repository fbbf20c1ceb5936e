# A subquery merged two recorded names

**Found by** `TestRewriteChangesNoAnswer` with another seed, and by a model's independent test.

**Symptom.** Two recorded names had a series with the same labels at different times of one window, as after a switch between two deployments. `sum(last_over_time((blue or green)[3m:15s]))` was 7 instead of 12, and `max_over_time` of that subquery had an answer where Prometheus reports a duplicate.

**Cause.** The rewrite of recorded names omits a name that an ancestor drops. A subquery collects its series before that happens, so the two became one.

**Fix.** The sides of `or` keep their names wherever one step reads several times.

**Test.** `TestUnionInASubqueryKeepsRecordedNamesApart` in internal/rules/recording.

**Cost.** One relabeling for each such name. Not measured.
