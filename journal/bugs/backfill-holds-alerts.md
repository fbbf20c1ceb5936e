# A backfill held the alerts of current samples

- **Found by:** a model's independent test, delays/04.
- **How it showed:** With `--max-lateness 24h`, a script loaded 8 hours of a new metric for five current hosts. Their alerts on other metrics waited until it ended.
- **Cause:** Ordered writes to older scrapes that gain on the clock [count as a lagging queue](lagging-shard-is-not-reported.md) of the producer, whatever their age.
- **Fix:** They do not if they begin over 10 minutes before the producer's newest scrape.
  - Undone: a2bec76 also required that they begin at the producer's first scrape, a gap, a backlog or a fault. That [missed pages](lagging-queue-counts-as-backfill.md).
  - **Still open:** a backfill that begins, or resumes after a pause, within those 10 minutes. The tracker sees only a producer's timestamps and sample counts, which are then those of a lagging queue.
- **Test:** `TestBackfillIsNoLaggingShard`. The expected failures in test/known are `TestRecentBackfillCountsAsALaggingQueue` and `TestBackfillFromAProducersFirstScrapeCountsAsALaggingQueue`.
- **Cost:** A queue that starts over 10 minutes behind another of its sender is reported only while its gaps are open, as in earlier releases.

## Closed by [recomputed alerts](../recomputed-alerts.md)

An alert waits only for the series that it reads. The scenario "a backfill of a current producer holds nothing" in `internal/rules/alerting/testdata` replaces the expected failures above.
