# A follower exceeded `--max-active-series`

- **Found by:** a model's independent test, known-core/10.
- **Showed as:** 12,000 series on one of six nodes, under a limit of 10,000.
- **Cause:** a leader checked only its own node.
- **Fix:** when it verifies a claim, the leader also asks the followers that hold other partitions, and refuses the series that one has no room for.
- **Test:** `TestSeriesLimitHoldsOnFollowers`.
- **Cost:** up to two more concurrent calls per partition with new series, once the leader has room for under a million. Concurrent claims of leaders that share no partition can still overshoot.
- **Unchanged:** a cluster's only job is refused at 95% of the limit (the case's `--one-job`). That is the documented reserve for jobs that start later.
