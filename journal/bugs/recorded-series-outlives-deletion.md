# A recorded series got no stale marker after the deletion of its input

- **Found by:** a model's independent tests. The name had rules with two intervals, or a client's series. Or the source of a restore by files had stored points between the backup's epoch and its checkpoints, which the target takes for a client's.
- **Showed as:** `sum(load:copy)` counted the deleted host for 5 more minutes: 1001 instead of 1.
- **Cause:** the step after a deletion ends the stored series only if it can infer that its own rule has written them.
- **Fix:** that fact is saved. Just before a deletion ends, each such reader evaluates its last stored step once more, with the samples still there, and marks its series in `panedb_rule_point`.
- **Test:** `TestRecordedSeriesOfADeletedInputEndsAlthoughItsNameHasOtherWriters`.
- **Cost:** one step of each such rule, and one marker series for each of its series. A rule that does not fit in memory, or in 15 s, then gets none, and neither does a series that a restore without a deletion ends.
