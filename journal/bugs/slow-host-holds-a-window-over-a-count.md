# One slow host held a window over a filtered count

- **Found by:** a model's independent test. Release 4df59eb paged at once.
- **How it showed:** One host of 101 was 200 s late, and `sum_over_time(count(load > 2)[10m:15s]) > 150` paged as late.
- **Cause:** The [bound](one-lagging-host-pages-a-low-count.md) of a subquery needed a certain point at every step that could have one. A filtered count has none while no current host passes the filter, and the slow host could always add one.
- **Fix:** Such a step gets the least favorable value that it can have: 0 for a lower bound, and the number of possible rows for an upper one.
- **Tests:** "a slow host delays no window over a count that has lacked points" in `internal/rules/alerting/testdata/fleets.txt`; `TestNoSampleOfTheIncompleteInstancesRemovesACertainRow`, against Prometheus's engine.
- **What remains:** An `avg_over_time` or `last_over_time` below a bound still needs all points. A small point that may be absent gives no upper bound of those.
