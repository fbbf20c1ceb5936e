# Placement decided whether series that differ in `__type__` were summed

- **Found by:** a model's independent test, journals/01.
- **Showed as:** A series ended, and resumed 10 minutes later with another `__type__`. `sum(sum_over_time(x[30m]))` gave the sum of both under `maintain-all`, and 422 under `rebuild-all`, as in Prometheus. Series without `instance` gave a sum or 422 depending on their partitions.
- **Cause:** A partition can only check its own series, and its own panes. An exact check needs all partitions at each read, and [a fallback to raw samples](type-and-unit-duplicates.md) has made large sums exceed the query memory.
- **Fix:** The other answer is now the only one. `sum`, `avg`, `count`, `group`, `min` and `max` of a per-series expression of one metric take such series as separate inputs, as Prometheus does with delayed name removal. Partitions skip the check for these summaries, which are most. Over raw samples, a hidden label keeps the series apart up to the aggregation.
- **Not done:** deleting the whole check. A join, a set operator or `topk` cannot take two rows with equal labels, so they keep Prometheus's error.
- **Test:** `TestSeriesThatDifferOnlyInTypeOrUnitAreAggregatedUnderEveryPlacement`.
