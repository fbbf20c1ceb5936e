# A slow backlog of a producer with a long interval timed out

- **Found by:** `TestNoFaultCountsAgainstASender -seeds 10000`: 5392, 5844, 6078, 6803, 8648, 9253 and 9512.
- **Showed as:** `sample-too-late` for the oldest samples of a sender with an interval of 60 s; in 5844, a watermark that was 36 s old.
- **Causes:** The first series of a backlog that arrives series by series restored no timeout until it had made a gap of eight scrapes. A backoff of 89 s used up the 95 s of the gaps before the last fault. The time in which the rest of the newest scrape arrived counted as idle. 5844 was the [hold before the next scheduled sample](minority-holds-watermark.md).
- **Fix:** New scrapes of at most half the usual size count with their share. The first retry after a fault restarts the timeouts, unless the outages were short and rare. A later part of the newest scrape ends the idle time.
  - Rejected: counting smaller scrapes of any size, or exponentially. A delayed producer that drops series would keep its gap open for good.
  - **Still open:** 5 of 30,000 seeds lose samples (22 failed before). In 15431, 18033 and 18595, crash loops and overload go on for over 20 minutes, and pass the 9 minutes of serving time for which faults keep a gap open. In 12031 and 16717, 24 minutes of 503s pass the [limit of 20](minority-holds-watermark.md). Without those bounds, a dead producer or one bad request would stop the watermark for good. Seed 19016 loses nothing, but its sender needs over the test's 12 hours.
- **Test:** Those seeds always run; `TestSmallerScrapesOfADelayedProducerAreNoBacklog`. `TestSlowSenderWithALongBackoffLosesSamples` in test/known is the expected failure, with 15431.
- **Cost:** A gap that is never filled can stay open for its sender's backoff longer.

**Later.** The holds [were replaced](../watermark-holds.md). What was open here is fixed there, or is [a limit](../watermark-limits.md), and its tests are in `internal/watermark`.
