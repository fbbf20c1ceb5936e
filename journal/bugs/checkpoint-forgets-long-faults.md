# A checkpoint forgot long faults

- **Found by:** a model's reading of the fix for [pacing/03](off-schedule-scrape-is-refused.md).
- **Showed as:** In a simulation, replicas started from a checkpoint 10 s after an outage of 200 s, and a delayed producer's off-schedule scrape was too late. Stored samples cannot diverge, because apply does not read the tracker.
- **Cause:** Checkpoints lacked `longFaultEnd`, so the hold counted from the next scheduled scrape again. They also lacked `longOutageAt`.
- **Fix:** From cluster version 2 on, a section of the manifest has both. Before that, nodes of f86673b could not read it.
- **Test:** `TestOffScheduleScrapeOfADelayedProducerIsAcceptedAfterLongFaults` and `TestCheckpointKeepsLongFaultsAndCatchUps`.
- **Cost:** 14 bytes of a checkpoint for each producer that has not passed the fault's end.
