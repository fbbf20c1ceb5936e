# One job took all producers

- **Found by:** a model's independent test, storage/05. No release has it.
- **Showed as:** after one job had put an ID into `instance`, the new hosts of every other job got `too-many-series`.
- **Cause:** the limit on producers had no reserve.
- **Fix:** a job whose series have grown leaves up to 5% of the producers to the others.
- **Test:** `TestGrowingJobLeavesProducersToOtherJobs`.
- **Cost:** such a job is refused at 95% of the limit. Growth is counted in active series, so a job that ends each series at once can still take the reserve, as can one write with more new producers than the reserve.
