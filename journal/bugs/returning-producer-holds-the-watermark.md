# A producer that ends with stale markers and returns in a fault holds the watermark

- **Found by:** a model's independent test.
- **State:** Open. Three versions of a fix were undone.
- **Shows as:** With `--partition-label pod` and ordinary pod churn, an outage of 40 s leaves the watermark 105 s old, and up to 182 s within 15 minutes of a load of history, when instant queries are refused. With the default label, targets that ended 5 to 10 minutes before give 104 s, and a rolling restart 95 s. A later record had 262 s after one outage of 80 s. Nothing is queued. Under recurring faults with that label, a record had 559 s, and refused instant queries for 303 s.
- **Cause:** Outside a fault, the time between a producer's last stale markers and its return is no gap. Within one, all of it is, so the next fault protects samples from minutes before the first. Such pauses are also learned as the producer's period, which is the timeout of its gaps.
- **Wrong guess:** The first simulation had one outage, and showed nothing. A producer that has ended gets no backlog from the fault in which it returns, only from the next.

Each attempt learned no period from the pause, and started the gap with the faults, less an estimate of the producer's delay. The results are from real nodes, one run of each case.

| Estimate | Watermark | Backlog of a producer that is 8.5 minutes behind, and whose current scrape comes first |
|---|---|---|
| Its measured lag | Under 13 s for live producers. After a load of history still 101 and 153 s, since their lag is measured only when the cluster becomes current | Not run |
| The age of the write that returns (commit 24b4b94) | Under 14 s in all four cases | A model's independent test lost its oldest scrapes in 4 of 4 runs. Release 60c1749 accepts them |
| The larger of both (commit 9de9854) | Under 11 s for live producers | The simulation kept it, but real nodes still refused one scrape, in 2 of 2 runs. The cause was not traced |

A lost sample is worse than an old watermark, so all was undone. The next attempt should first trace that refusal, and could try the period alone.

- **Tests:** `TestProducerThatSignedOffAndReturnsInAFaultHoldsTheWatermark` is the expected failure. `TestProducerThatSignedOffKeepsItsBacklogOfALongOutage` and `TestDelayedProducerThatSignedOffKeepsItsBacklogIfItsCurrentScrapeComesFirst` guard the samples; the latter did not catch the third attempt.
