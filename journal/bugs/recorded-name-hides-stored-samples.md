# A rewritten query missed stored samples under a recorded name

- **Found by:** a model's independent test, known-rules/08, known-rules/09 and keeping/20; the first two were known from reading.
- **Showed:** A query ignored a client's stale marker, clients' samples in a range that 0.1.0 had stored, and an imported sample that was still in the lookback.
- **Cause:** The search used `present_over_time`, which skips stale markers. A range without `panedb_rule_checked` counted as searched. An import excluded steps only through the checked time, and only if they covered stored points.
- **Fix:** The partitions list the names that have any sample in the range. Ranges stored before the first search count as irregular. An import excludes the lookback after the checked time too. A stored stale marker now also wins over a computed point at its time, as it does once that step is stored.
- **Test:** `TestStaleMarkerOfAClientEndsARecordedSeries`, `TestSamplesOfAClientInARangeThatWasStoredUnchecked`, `TestImportedSampleIsSeenThroughItsLookback`.
- **Cost:** One label read of all partitions per queried name, node and epoch replaces a maintained query; not measured.
