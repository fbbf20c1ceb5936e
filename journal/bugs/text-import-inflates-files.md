# A long OpenMetrics file took three times the disk

**Found by** a model's independent test, tools/08.

**Symptom.** A week of 200 counters took 10 MB instead of 3.5 MB, and `--retention-size` then expired half of it.

**Cause.** The import sent the file in its own order, one series after another. So every block spanned the week, and none could be merged.

**Fix.** The pass that checks the file also indexes its lines by windows of 12 hours, and the units follow those.

**Test.** `TestUnitsOfALongFileFollowTheTime`.

**Cost.** The command holds 48 bytes per series and window. A state file of an earlier release no longer matches, so that import starts again.

The time order made the replicas of a pair in one file take turns, which doubled a scrape at the end of each window (streams/06). A run that repeats another sender's now also loses its last sample, if that is within an interval of the other's (`TestPagesOfAPairThatTakeTurnsDoubleNoScrapeAtTheirEnds`).
