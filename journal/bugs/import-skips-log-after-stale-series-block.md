# An import skipped the log of a Prometheus with stale-series blocks

- **Found by:** a model's independent test, maintenance/04.
- **Showed as:** the import succeeded, without the running series' samples from before the end of such a block.
- **Cause:** the log was read from the end of the newest block, but that kind holds only the ended series.
- **Fix:** blocks of stale or selected series do not move that time, as in Prometheus. Any block that takes new samples from the log during the import fails it.
- **Test:** `TestBlockOfStaleSeriesHidesNoSampleOfTheLog`.
- **Cost:** none.
