# A takeover with the exporter's timestamps leaves a longer gap

- **Found by:** a model, as a lead; the test reproduces it.
- **Shows as:** both replicas sent the exporter's timestamps, 12 s apart. One stopped, and the next two samples followed after 17 and 19 s. The first was dropped, which left a gap of 36 s.
- **Cause:** a standby's sample is dropped until the elected sender is overdue. The bound of 30 s assumes that the next one follows after the learned interval.
- **Open.** No fix was built. Saving a standby's sample that is later than the interval, as for intervals over 12 s, still drops an earlier one before a long gap. Saving every sample of a standby that shared the last timestamp would mix the histogram buckets of two scrapers with one schedule.
- **Test:** `TestTakeoverWithExporterTimestampsLeavesALongerGap`, an expected failure.
