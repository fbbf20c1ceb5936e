# A restart from a checkpoint of cluster version 6 refused a slower queue

- **Found by:** a model's simulation, in which nodes restarted without the sections of cluster version 7, as during an upgrade.
- **How it showed:** `TestQueueThatIsStillBehindKeepsItsHoldInASecondOutage` lost samples, and ten tests had an older watermark than their limits.
- **Cause:** such a checkpoint has a producer's usual delay, but not whether late series cause it. Every producer with one was taken for mixed, so the gaps of its slower queue were closed.
- **Fix:** a producer whose saved timestamps are on one schedule, with scrapes missing or incomplete, is not mixed.
- **Left:** a producer with late scrapes, none of which is missing at the checkpoint, equals one with constantly late series. It is taken for mixed, which keeps its samples and can age the watermark by minutes. So can an exporter with its own timestamps, whose cadence is not saved. Both need a long outage or recurring restarts before the upgrade ends. Checkpoints before version 6 have no usual delay, so a long outage during such an upgrade refuses the oldest samples of late series, as those releases did. Saving more would keep a node from going back to its release.
- **Test:** `TestSimulationsPassWithCheckpointsOfEarlierClusterVersions` repeats the simulations of faults with checkpoints of versions 6 and 7. It names the tests of the watermark's age that it skips.
