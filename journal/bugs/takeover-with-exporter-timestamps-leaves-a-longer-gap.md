# A takeover with the exporter's timestamps leaves a longer gap

- **Found by:** a model, as a suspicion; the test reproduces it.
- **Shows as:** both replicas sent the exporter's timestamps, 12 s apart. One stopped, and the next two samples followed after 17 and 19 s. The first was dropped, which left a gap of 36 s.
- **Cause:** a standby's sample is dropped until the elected sender is overdue. The bound of 30 s assumes that the next one follows after the learned interval.
- **Rejected on paper:** saving a standby's sample that is later than the interval still drops an earlier one before a long gap. Saving every sample of a standby that shared the last timestamp would mix the histogram buckets of two scrapers with one schedule.
- **Fix:** from cluster version 3, an election holds the newest value that it has dropped without a saved one near it. It saves that value when a later one is saved, or the elected sender is silent. Consecutive values of one sender count as distinct at any distance. A deletion removes a held value. Deltas are not held.
- **Failed attempt:** holding only a standby's values left a gap of 33.6 s in 1 of 200 histories, because a handover elects a sender and then drops its first values.
- **Tests:** `TestTakeoverWithIrregularTimestampsLengthensNoLongGap` (seeded), `TestHeldHistogramIsSavedUnlessDeleted`, `TestHistoryOfAPair`.
- **Cost:** 16 bytes for each election. A held native histogram is charged to the memory budget.
