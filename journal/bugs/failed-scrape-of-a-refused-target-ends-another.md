# The failed scrape of a refused target ended another target

- **Found by** a model's independent tests, from reading and with a real Collector.
- **How it showed,** always without `otel_resource_hash`:

| Trigger | Effect |
|---|---|
| Two Collectors scrape targets with one `job` and `instance`, and the second fails | Its `up` of 0 and its stale markers were saved in the series of the first, and its next success took them over |
| The same, but the second begins with the failure | The first fix did not cover that |
| After one collision, the only target fails every few minutes | Each refusal renewed the record of the collision, so its `up` of 0 was refused for good |
| A target's `target_info` changes between two successes, or retries deliver the new version before the failure | All its samples got `otlp-collision` for 5 minutes |

- **Cause:** A failed scrape lacks the labels of `target_info`, and a gauge has no start time, so nothing in a point names its target.
- **First fix, in release 518354f:** An ownership records that it has refused a sample, in two bits that expire. While one was set, every failed scrape was refused.
- **Fix:** A stream keeps its schedule, and a concurrent one has another. From cluster version 8 (`stream_schedule.go`), a sample with other removed labels and the same start continues a series if it comes a multiple of the interval after the last one, within 2% and 300 ms, or after two and a half intervals. The interval is the usual gap of the stored samples. A refusal ends the first way, and a sample of the owner after a refusal ends both, since it shows two streams. A failure on that schedule is the owner's. One with another is saved, unless there is a collision; the owner's next sample shows one if it has kept the schedule.
- **Failed attempts:** Accepting every changed `target_info` merged two targets silently. Ignoring start times let a stream that had started before the owner's first sample take over (`TestRestartedProcessContinuesASeriesWithRemovedLabels`). The schedule alone refused a first failure with stale markers but another phase (`TestFailedScrapeIsSavedAfterACollisionHasEnded`).
- **Regressions of the first version,** found by a model's independent test: It refused each failure off the schedule. But a Collector that restarts has another phase, and the refusal then counted as a collision, so a later deployment lost 5 minutes. It also accepted any start after the owner's first sample, for a producer that had restarted, so a second pod took a live counter over. A restart now begins a new ownership.
- **Tests:** `TestTargetThatBeginsWithAFailureSavesOnlyThat`, `TestFailureAfterARestartOfTheCollectorIsNoCollision`, `TestPodWithAnotherStartDoesNotTakeOverOnSchedule`, `TestFailuresOfAnOwnerAreSavedDuringACollision`, `TestTargetWhoseInfoChangesKeepsItsSeries`, `TestTargetWithAnotherScheduleTakesOverOnlyFromAnOverdueOne`, `TestNewStreamOfAnExportDoesNotTakeOverFromALaterPoint`, `TestFailureOfARefusedTargetEndsNoOther`.
- **Cost:** A contested sample reads the timestamps of its series.

**What stays.** The first failure of a second target is saved as an `up` of 0: it has the bytes of the owner's after a restart of its Collector, which must page. A second target within 2% of the first one's phase has the bytes of that one. If its first success arrives before the owner's, it takes the series over, once, and the first is refused. If it fails, each `up` of 0 is saved.
