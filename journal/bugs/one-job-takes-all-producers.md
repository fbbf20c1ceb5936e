# One job took all producers

- **Found by:** a model's independent test, storage/05. No release has it.
- **Showed as:** after one job had put an ID into `instance`, the new hosts of every other job got `too-many-series`.
- **Cause:** the limit on producers had no reserve.
- **Fix:** the last 5% are a reserve, of which each job takes at most as many as it leaves, per 10 minutes. The first fix took the growth of a job's active series for that of its producers. A job that ended each series at once still took the reserve (a model's independent test, senders/05), and so could one large write.
- **Test:** `TestGrowingJobLeavesProducersToOtherJobs`.
- **Cost:** such a job is refused at 97.5% of the limit. Each leader counts by itself, so the job leaves less in a cluster.
