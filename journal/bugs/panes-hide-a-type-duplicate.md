# A summary of panes hides a duplicate that differs in `__type__` (open)

- **Found by:** a model's independent test, journals/01.
- **Showed as:** A series ended, and resumed 10 minutes later with another `__type__`. `sum(sum_over_time(x[30m]))` gave the sum of both under `maintain-all`, and 422 under `rebuild-all`, as in Prometheus.
- **Cause:** A job checks for such duplicates up to 5 minutes before its own samples, but a reader merges up to 45 days of panes.
- **Not fixed.** Nothing was built. A check of 45 days would send every query of that metric to raw samples for as long, and [such a fallback](type-and-unit-duplicates.md) has made large sums exceed the query memory. An exact fix needs a check in all partitions at each read, with the reader's window.
- **Test:** `journals/01` in test/known is the expected failure.
