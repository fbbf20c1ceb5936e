# A short fault made an early scrape of a delayed producer too late (open)

- **Found by:** a model's review of the documented limits. A producer with an interval of a minute is 9 minutes behind. Its next scrape is 50 s early, as after a restart, and a fault of 20 s delays it.
- **How it showed:** `sample-too-late`, in the simulation, although the sample was within the lateness window when it was first sent.
- **Cause:** after a short fault, the hold counted from the next scheduled scrape, [so that such a producer does not age the watermark](minority-holds-watermark.md).
- **Withdrawn fix:** commit 388f5a8 counted from the last sample until the sender had had its 100 s to return. The watermark then stood for those 100 s after each fault if a producer's delay and interval added up to over 9.5 minutes, so `TestDelayedProducerWithALongIntervalDoesNotHoldTheWatermarkAfterAFault` needed a limit of 2 minutes instead of 30 s. Two independent reviews by a model found that against the promise of freshness, and the test has its limit again. The inputs of the two cases are equal until the scrape arrives.
- **Test:** `TestScrapeOfADelayedProducerIsProtectedOnlyNearItsSchedule` shows the refusal.
