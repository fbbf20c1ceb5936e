# Several `extra_filters[]` rounded a sum twice

- **Found by:** a model's independent test.
- **Showed as:** `sum(sum_over_time(cost[1m]))` over 0.1, 0.2 and 0.3 was 0.6, and 0.6000000000000001 with the filters `{team="shop"}` and `{project="cart"}`, which admit all three.
- **Cause:** A union of selectors was [written with `or`](../read-restrictions.md). `sum` rounds once only directly over `sum_over_time`.
- **Rejected:** Rounding once through `or` would change users' own queries. A matcher that encodes the union would have to be known to the rewriting of recorded names, the checks of deltas and older nodes; each would select nothing instead.
- **Fix:** A read of several tenants already evaluates every selector over raw samples, with no cache and no forwarding. A query whose restriction has no equivalent text now runs on that engine, which applies the filter to each read. That also answers the three forms that had been refused for the same reason.
- **Wrong first version:** It applied the filter to lists of series too. That would have hidden the markers of recorded sketches, and with them the declared error.
- **Regression:** A model's independent test then got 422 for `sum(sum_over_time(x[1h]))` over 20,000 series on a node of 1 GiB, which had taken 0.1 s. That is the documented total of deltas. If the raw samples exceed `--query-max-memory`, the query now runs with `or`, as before.
- **Left:** Such a large sum can still differ in its last bit, unless each series' own sum is exact, as for integers. Merging the exact cells of several disjoint summaries would remove that, and needs a new final operator in the plan, the graph and the rewriting of recorded names. `TestUnionWhoseRawSamplesDoNotFitRoundsASumTwice`.
- **Cost:** Such a query reads raw samples at each refresh, a large one up to the limit first.
- **Tests:** `TestUnionOfFiltersGivesTheBytesOfTheAdmittedSeries`, and more cases of `TestRestrictedQueriesAgreeWithPrometheusOverTheAdmittedSeries`. `TestUnionThatCannotBeAppliedIsRefused` keeps only its case of an excessive size.
