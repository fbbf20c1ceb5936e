# A restore doubled the scrapes of a pair whose series had ended (partly open)

- **Found by:** a model's independent test of the stale markers of a restore.
- **Showed as:** replica a has written a series to the source, and replica b the same times to the target, where it ended over a lateness window ago. After the restore, `count_over_time` was 80 instead of 40. Release 0.7.0 does the same, and so did an import without a replica label.
- **Cause:** `DeduplicateImportedRun` compared such samples only if the series had an election, which ends with the window. The store has no senders, and only the recent pages of a backup named one.
- **Fix:** from cluster version 6, a partition keeps each series' sender, or that it had several, until the store retires the series (`pair/past_senders.go`). That is a checkpoint section of 20 bytes per sender and 128 series. A restore by samples carries it over after the samples, so a second backup is compared with the first. Pages of any age name a sole sender, and one sender's samples are not compared with each other.
- **What is skipped:** a sample within three quarters of an interval of a stored value, if it or its neighbor lies between two consecutive stored scrapes, and if at least two and most of the run's close samples do. A stored stale marker is no counterpart of a value. A restored marker is skipped only between such scrapes, or within an interval of a stored marker.
- **Rejected by reasoning:** every fix without new state. Comparing every series of a partition that has a pair could drop the interleaved samples of a sole sender, like the [failed attempt](imports-bypass-pair-deduplication.md) there. The backup's state says nothing about the target's samples. `writerTable` has only the newest 1,024 runs of series.
- **Tests:** `TestRestoreDoublesNoScrapeOfAPairThatHasEnded` in `test/backups`, and `internal/partition/past_senders_test.go`.

**Limits.** In each of these cases both samples stay, since a loss cannot be repaired.

- A series whose election ended before cluster version 6 has no sender on disk, so it has the same bytes as the series of a sole sender.
- Deltas are compared only with `--replica-deltas independent`. Other deltas can be distinct however close they are, and their identities expire with the window.
- A run is one series in one hour of a backup. If it has only one sample between consecutive stored scrapes, that can be an irregular scrape, so up to two of its samples overlap. A live series has the same limit before its window.

## Open

A model's independent test found that the past sender has no time range. If a series had a labeled sender at an unrelated time, two interleaved imports without a replica label keep 20 of their 40 samples. Release 0.7.0 compares them only while the series has an election. The fix is to keep the first and the last time of each past sender. The change stayed because a restore beside a pair is the usual recovery, whereas two unlabeled sources of one series are rare, and the source still has the skipped samples.

The `backup` rule of `faultcheck run --combined` would not notice this bug or the original one: of a pair's restored samples it demands only that they were sent.
