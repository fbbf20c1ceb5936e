# A short fault made an early scrape of a delayed producer too late

- **Found by:** a model's review of the documented limits. A producer with an interval of a minute is 9 minutes behind. Its next scrape is 50 s early, as after a restart, and a fault of 20 s delays it.
- **How it showed:** `sample-too-late`, in the simulation, although the sample was within the lateness window when it was first sent.
- **Cause:** after a short fault, the hold counted from the next scheduled scrape, [so that such a producer does not age the watermark](minority-holds-watermark.md).
- **Fix:** it counts from the last sample until the sender has had its 100 s to return, and from the schedule only after that.
- **Test:** `TestEarlyScrapeOfADelayedProducerIsAcceptedAfterAShortFault`, which had required the refusal.
- **Cost:** if a producer's delay and interval add up to over 9.5 minutes, the watermark can stand for those 100 s after each fault. `TestDelayedProducerWithALongIntervalHoldsTheWatermarkOnlyForItsTimeToReturn` had required 30 s throughout. It now requires 2 minutes in that time, and 30 s after it.
