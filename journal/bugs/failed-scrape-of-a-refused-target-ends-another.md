# The failed scrape of a refused target ended another target

- **Found by** a model's independent test, from reading. No release has this bug.
- **How it showed:** Two Collectors scrape targets with one `job` and `instance`, and remove `otel_resource_hash`. The second gets `otlp-collision`. When its scrape failed, its `up` of 0 and its stale markers were saved in the series of the first, and its next success took them over.
- **Cause:** A failed scrape lacks the labels of `target_info`, so nothing in it names its target. [An earlier fix](fixes-of-merged-streams-break-ordinary-use.md) took every failure for that of the owner of the series.
- **Fix:** An ownership records that it has refused a sample, in two bits that expire after 5 to 10 minutes of the owner's samples. While one is set, a failed scrape is refused, as in release 4df59eb, and renews the record. A series without a sample of its owner for 5 minutes accepts it.
- **Tests:** `TestFailureOfARefusedTargetEndsNoOther`, `TestFailedScrapeIsSavedAfterACollisionHasEnded`.
- **Cost:** During a collision, the owner's own failures are refused too. The bits need cluster version 7.

**Still open.**

- A second target that has no refused success yet, because it begins with a failure, is still taken for the first (`TestTargetThatBeginsWithAFailureTakesAnotherOver`). Its bytes are those of one target that fails and returns with another version. Release 4df59eb refused both.
- A target whose `target_info` changes between two successful scrapes looks like a second target, and its gauges, which have no start time, are refused for 5 minutes (`TestTargetWhoseInfoChangesBetweenTwoScrapesIsRefused`). Accepting them was tried, and merged two targets silently.
