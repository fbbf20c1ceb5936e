# A slow backlog that comes newest first was refused after faults

Both forms are in release bbeab1f too. [The measurements](../late-series.md#measured) cover both.

- **Found by:** a model's independent test, on real nodes and in simulation.

## After recurring faults

- **How it showed:** one node is killed for 2 s in every 36 s, 15 times. A sender with a backoff of 30 s sends new scrapes at once, and its queue newest first at 1.3 times the scrape rate. Its oldest samples got `sample-too-late`, although the queue was draining.
- **Causes:** three errors each counted a few seconds of every fault as idle time, until the oldest gap's 95 s were used up.
  1. The gaps that backoffs left were learned as the producer's period, from 5 s to 25 s. The next backoff then looked like an ordinary silence.
  2. The writes of the first 5 s after a return count as part of the current scrape, and the sender had hardly more time.
  3. A backoff that is no longer than the scrape interval shows in no silence. The late write after it was even learned as a usual delay.
- **Fixes:** a known period stays as it is during a backlog. A gap that the sender has begun to fill from its end keeps the older ones open at the next fault. A first scrape that is overdue by its timestamp shows a backoff, and after a fault no delay is learned from before any pause of 20 s.
- **Failed:**
  - Restoring 10 s more with each backoff. An exporter with its own timestamps then stopped the watermark.
  - Letting any newer long gap keep the older ones open. A kubelet with missed scrapes stopped it for 355 s, which only 1,000 seeds showed.
  - Only deferring the expiry while a newer gap is open. The older one expired in the moment between two gaps.
  - Letting the period grow by a quarter at a time. It then fixed 4 of 14 exporters, instead of 8.
- **Tests:** `TestBacklogThatGrowsWithEachFaultIsAccepted`, `TestBackoffWithinTheIntervalIsNoIdleTime`.
- **Cost:** a producer whose interval is raised during a backlog counts as lagging until that ends.
- **Left:** 12 of 2,000 such histories. In the one that was traced, each fault leaves only part of one scrape.

## After one outage, with late series

- **How it showed:** two of a producer's four series are always 2 minutes behind, and the node is down for 6 minutes.
- **Cause:** the late series filled the gaps of the others, so the backlog looked complete.
- **Fix and tests:** [the hold of late series](../late-series.md).
