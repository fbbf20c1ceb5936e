# A subquery merged two recorded names

- **Found by:** `TestRewriteChangesNoAnswer` with other seeds: 1 of 600.
- **Showed as:** `max_over_time((low or high)[2m:15s])` had an answer if the two recorded names had the same labels at different times of one window. Computed points give Prometheus's duplicate error.
- **Cause:** The rewrite omitted the names, because the function drops them. The two series thus became one.
- **Fix:** The sides of `or` keep their names wherever one step reads several times.
- **Test:** `TestUnionInASubqueryKeepsRecordedNamesApart` in internal/rules/recording.
- **Cost:** One relabeling for each such name. Not measured.
