# Three limits of writes can be exceeded

A model suspected each from reading, and a test now shows it. All are open, and the tests are expected failures in `internal/ingest`. No fix was built: each would refuse writes near a limit that pass today.

| Limit | How it shows | Cause | Test |
|---|---|---|---|
| `--max-active-series` of a follower | With a limit of 1, two leaders each add a series, and their common follower has 2 | A leader asks its followers, and the leaders of its own partitions, for their claims. It does not ask the leaders of a follower's other partitions. The excess is what those have in flight | `TestConcurrentLeadersExceedTheSeriesLimitOfAFollower` |
| Producers of a node | One request adds 100 producers under a limit of 50 | Each share is compared with the applied producers, and no claim counts those in flight | `TestWritesInFlightExceedTheLimitOnProducers` |
| Memory of ownerships | Short-lived OTLP series with a removed label take 1.7 times the share | Each sender has an ownership beside that of the series, and [counts half](churn-through-replicas-stops-all-writes.md). Counting all would refuse new series at 70% of the limit on active ones, once both replica names of a pair have changed | `TestChurnOfMergedStreamsExceedsTheShareOfOwnerships` |

Five runs with 20 concurrent writes on six nodes stayed within the first limit. Its test needs two leaders without a common partition, and delays their commands.
