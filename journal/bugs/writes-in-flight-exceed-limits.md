# Three limits of writes can be exceeded

A model suspected each from reading, and a test now shows it. All are open, and the tests are expected failures in `internal/ingest`. No fix was built: each would refuse writes near a limit that pass today.

| Limit | How it shows | Cause | Test |
|---|---|---|---|
| `--max-active-series` of a follower | With a limit of 1, two leaders each add a series, and their common follower has 2 | A leader asks its followers, and the leaders of its own partitions, for their claims. It does not ask the leaders of a follower's other partitions. The excess is what those have in flight | `TestConcurrentLeadersExceedTheSeriesLimitOfAFollower` |
| Producers of a node | One request adds 100 producers under a limit of 50 | Each share is compared with the applied producers, and no claim counts those in flight | `TestWritesInFlightExceedTheLimitOnProducers` |
| Memory of ownerships | Short-lived OTLP series with a removed label take 2.6 times the share, and those of a pair 3.8 times, which is 77% of the budget | New series are refused by one ownership for each. Each sender has another. Counting those would let a replaced pod count as further series (`TestReplacedPodsDoNotCountAsFurtherSeries`) | `TestChurnOfMergedStreamsExceedsTheShareOfOwnerships` |

Five runs with 20 concurrent writes on six nodes stayed within the first limit. Its test needs two leaders without a common partition, and delays their commands.
