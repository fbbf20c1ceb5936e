# A scraped target kept both sets of its series

**Found by** a model's independent test, with the OpenTelemetry Collector. Both are gaps of [an earlier fix](failed-scrape-splits-a-collector-target.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Without `otel_resource_hash`, one failed scrape made the join with `target_info` fail for 5 minutes. If that has `host.name`, `up` was both 0 and 1 | Such a target was taken to have one set of series | Its promoted labels stand in for the hash. A `target_info` with a new sample ends one whose last sample is from an earlier scrape of the same `up` | `TestScrapedTargetWithoutItsHashHasOneSetOfSeriesAtATime`, `TestTargetsWithoutTheirHashEndNoOtherHost` |
| After a restart of the node, retries delivered a failure before the success that precedes it. The dead target had `up` of 1 for 5 minutes | Only a failure looked for a later scrape | A success looks for a later failure, and ends itself there if that has stale markers | `TestScrapesInAnyOrderLeaveOneSetOfSeriesAtATime` |

**Failed attempt** at the first: a `target_info` that started ended all others of its `job` and `instance`. A model's independent test showed that those of two ports of one pod then ended each other at every scrape (`TestTargetsOfOneInstanceKeepBothTheirInfos`).

**Failed attempts** at the second, in random orders of nine scrapes. Looking only where the success resumes its series failed at least 4 of 1,000, since a hole can hide that. Not ending the failure at the next success as well failed 1 of 1,500. The final rule passed those 1,500.

**Cost.** A request with scrapes without their hash makes one more peer call to each of its partitions.

**Still open.** In a pair, a target that fails for only one replica has both values (`TestTargetThatFailsForOneReplicaHasBothValuesOfUp`). That is a [pair with different labels](label-change-gives-a-pair-two-series.md).
