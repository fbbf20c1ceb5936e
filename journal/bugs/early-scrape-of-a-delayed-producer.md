# A short fault made an early scrape of a delayed producer too late

- **Found by:** a model's review of the documented limits. A producer with an interval of a minute is 9 minutes behind. Its next scrape is 50 s early, as after a restart, and a fault of 20 s delays it.
- **How it showed:** `sample-too-late`, in the simulation, although the sample was within the lateness window when it was first sent.
- **Cause:** after a short fault, the hold counted from the next scheduled scrape, [so that such a producer does not age the watermark](minority-holds-watermark.md).
- **Withdrawn fix:** commit 388f5a8 counted from the last sample until the sender had had its 100 s to return. The watermark then stood for those 100 s after each fault if a producer's delay and interval added up to over 9.5 minutes, so `TestDelayedProducerWithALongIntervalDoesNotHoldTheWatermarkAfterAFault` needed a limit of 2 minutes instead of 30 s. Two independent reviews by a model found that against the promise of freshness, and the test has its limit again. The inputs of the two cases are equal until the scrape arrives.
- **Fix:** such a scrape was first sent during the fault, with the producer's lag, so the hold starts at the fault's start minus that lag, and not at the last sample. It lasts for five times the length of the run of faults, up to the 100 s of any sender. A backoff that doubles ends within one such length. A fault of 20 s thus gives the whole time to return, and one of 2 s leaves the watermark within 30 s, so the test of freshness is unchanged.
- **Left:** a sender that waits for over five times a fault of under 20 s. The test of freshness demands a current watermark for equal inputs: `TestEarlyScrapeOfADelayedProducerIsRefusedAfterABackoffThatFarExceedsTheFault`.
- **Cost:** beside a producer that is over about 8 minutes behind, a fault of 10 s or more can age the watermark by up to that time to return.
- **Test:** `TestEarlyScrapeOfADelayedProducerIsAcceptedAfterAShortFault`.
