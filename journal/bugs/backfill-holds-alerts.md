# A backfill held the alerts of current samples

- **Found by:** a model's independent test, delays/04.
- **How it showed:** With `--max-lateness 24h`, a script loaded 8 hours of a new metric for five current hosts. Their alerts on other metrics waited until it ended.
- **Cause:** Ordered writes to older scrapes that gain on the clock [count as a lagging queue](lagging-shard-is-not-reported.md) of the producer, whatever their age.
- **Fix:** They count only if they begin within 10 minutes, and where a queue can have fallen behind: at the producer's first scrape, a gap that timed out, a backlog or a fault (`irregularSpan`). A queue resumes at a scrape that was too small; a backfill adds to complete ones.
  - Not enough: the 10 minutes alone.
  - **Limit:** a backfill that begins at or between such times of the last 10 minutes has the trace of a lagging queue, and still counts as one. So does one that begins before the checkpoint from which a replica has just started.
- **Test:** `TestBackfillIsNoLaggingShard`, `TestRecentBackfillIsNoLaggingShard`, `TestShardThatResumesAfterItsGapHasTimedOutIsReported`.
- **Cost:** A queue that starts over 10 minutes behind another of its sender is reported only while its gaps are open, as in earlier releases. A new producer that sends its current samples before its backlog, with no fault, counts as a backfill. 16 bytes per producer.
