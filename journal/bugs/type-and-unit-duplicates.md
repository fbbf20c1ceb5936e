# Series that differ only in `__type__` or `__unit__` were summed

- **Found by:** a review of the docs (KB45), then a model's independent test, known-core/12.
- **Showed as:** `sum(max_over_time(typed[1m]))` gave 600, where Prometheus and the inner expression alone give a duplicate error.
- **Cause:** Partitions take the name drop of one metric to be one-to-one.
- **Fix:** In a partition that has either label, a job that reads such series fails with `ErrNeedsRawSamples`, and the final operators decide step by step. Two such series without the partition label can be in different partitions, and are still summed.
- **Test:** `TestSeriesThatDifferOnlyInTypeOrUnitAreDuplicates` in internal/query.
- **Cost:** Two lookups of a label name in each index part of each evaluation. Partitions that have these labels also read them at each evaluation. Not measured.

Commit 1119af8 read raw samples for every typed series without the partition label. One such series then made sums over 60,000 others exceed the query memory (a model's independent test, interfaces/12). That was worse than the missing error, so it was undone.

An exact fix was designed, but not built. A partition that meets such a series would fail, the engine would check the types and units of the series without the partition label in all partitions, and then read a summary that is marked as checked. That needs a new kind of summary, and a check at each refresh of queries and of rules. Hashing those series without the two labels would move stored series to other partitions.

Plain aggregations [now sum such series](panes-hide-a-type-duplicate.md) under every placement.
