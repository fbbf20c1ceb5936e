# A producer that ended with stale markers and returned in a fault held the watermark

- **Found by:** a model's independent test.
- **Showed as:** With `--partition-label pod` and ordinary pod churn, an outage of 40 s left the watermark up to 182 s old, and instant queries were refused. With the default label, targets that had ended 5 to 10 minutes before gave 107 s. Nothing was queued.
- **Cause:** Outside a fault, the time between a producer's last stale markers and its return is no gap. Within one, all of it was, so the next fault protected samples from minutes before the first. Such pauses were also learned as the producer's period, which is the timeout of its gaps.
- **Fix:** The gap starts with the faults, less the producer's last lag or the age of the write that returns, whichever is larger. A backlog of the faults is protected as before. The pause is no interval.
- **Left:** The lag of a producer that has ended within loaded history is measured only when the cluster becomes current, so it looks delayed. Within 10 minutes of such a load, real nodes still reached 101 and 153 s. `TestProducerThatSignedOffInHistoryAndReturnsInAFaultHoldsTheWatermark` is the expected failure.
- **Failed attempt:** Taking only the age of the write fixed that too. But a model's independent test then lost the oldest scrapes of a producer that was 8.5 minutes behind, and whose current scrape came first.
- **Wrong guess:** The first simulation had one outage, and passed without the fix. A producer that has ended gets no backlog from the fault in which it returns, only from the next, and a real restart reports several.
- **Result:** Without a load of history, both cases had reached about 105 s. With the lag alone, and with the age alone, they stayed under 14 s on a real node, in one run each. The 40,000 simulated histories of 1,000 seeds refuse 139 before and after; they have no stale markers.
- **Tests:** `TestProducerThatSignedOffAndReturnsInAFaultHoldsNothingFromBeforeIt`, `TestAbsenceAfterStaleMarkersIsNoPeriod`; `TestProducerThatSignedOffKeepsItsBacklogOfALongOutage` and `TestDelayedProducerThatSignedOffKeepsItsBacklogIfItsCurrentScrapeComesFirst` guard the samples.
