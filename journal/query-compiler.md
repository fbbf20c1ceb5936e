# The cut between summaries and final operators

**Problem.** Pushing work into the partitions is what makes rebuilds cheap and summaries small. But whether a join is local depends on the data: series without `instance` are spread over partitions, and native histograms have no local operators. The cut must also not depend on placement, or the bytes of an answer could.

## Optimistic levels

The compiler assumes the common case. A partition that meets other data fails the read with an error that names a later level, and the query is compiled again. The alternative, asking the index before each query, would add a fan-out to every query, so it was not built.

`BenchmarkPanel`: 3,600 series, 241 steps, one node, GOMAXPROCS=4, one run each on a shared EPYC with a load average near 20. Wall time per query:

| Query | Raw samples | Per-series push-down | Full push-down | Maintained, most shared candidate |
|---|---|---|---|---|
| Ratio of two sums for one service | 0.30 ms | 0.21 ms | 0.22 ms | 0.019 ms |
| `topk(5, sum by (service) (rate(...)))` | 52.7 ms | 5.7 ms | 5.8 ms | 0.41 ms |
| `sum(rate(a) / ignoring (le) rate(b))` | 8.5 ms, 4.9 MB | 7.5 ms, 15 MB | 2.0 ms, 0.24 MB | 0.007 ms |

The first two queries have no local join, so their two push-down columns run the same plan. Compiling a typical panel takes 39 us, `Candidates` 42 us and `Derive` 5.6 us. Plans are cached by text.

## What is deliberately not pushed down

- Arithmetic at the top of a summary reduces no data. Left as a final operator, `rate(x[1m]) * 8` shares the summary of `rate(x[1m])`.
- `@` and negative offsets are hoisted into a shift of the steps. The starting design said that such selectors are never maintained. With the shift they can read an ordinary summary, and the plan does not depend on the time range.

## Fallback

Prometheus's engine takes only text. Printing the operator and parsing it again would lose the positions in warnings, so the statement of a trivial query is replaced by a tree whose operands are placeholder selectors. It is slow (35 ms for the `histogram_quantile` that takes 0.4 ms natively), so floats in subqueries and views use the partitions' window kernels instead.

## What the tests found

| Defect | Found by |
|---|---|
| `avg(count_over_time(x[1m]))` was served from 15 s panes, whose counts are not series counts. I had guarded only `sum_over_time` | The pane property test, which draws pairs without regard to validity |
| `absent_over_time` was pushed down as `count(present_over_time(...))`, which fails when two metrics collide after losing their names | Generated queries against Prometheus |
| The groups of an instant `bottomk by` came in the order of their first row, which changes when rows are dropped in the partitions | Generated queries at different levels |
| `histogram_count(sum(x))` lost a warning: Prometheus decodes histograms differently under some functions, which a per-operator fallback cannot see | `promqltest` |

Prometheus's engine was not a sufficient oracle. It cannot check ties, exact sums or order, so half of the random tests compare panedb with itself at the raw-sample level.

## Not done

- Matchers are not copied across joins. `a{instance="x"} * on (instance) b` reads `b` in every partition. Copying would be faster, but would hide the duplicate-match errors that Prometheus reports for other instances.
- A matcher is not lifted through an inner aggregation that drops its label, as in `topk(5, sum by (instance) (x{service="a"}))`.
- Native histograms are always read as raw samples, and never maintained.

## Trimmed rows

On half of Kubernetes, 38% of the bytes of the 300 listed summaries were rows that only feed a join or a quantile under an aggregation. A cAdvisor row has about 450 bytes of labels, held by the operator's cache, the tiles and the graph.

| Option | Outcome |
|---|---|
| Push the `sum` below the join | Rejected: it would round twice, and equal the product only if the info series is 1 |
| Send each partial sum as two floats | Not built: exact if the info series is 1. It would shrink the many request rates of a pod, but not its one network rate |
| **Keep the labels that are read, and a hash of the others** | Chosen |

The hash covers only the removed labels, so a duplicate match is still found. It therefore depends on the kept labels, and two summaries are shared only if those are equal. The "one" side of a join stays whole, because errors quote it.

## Tests

`go test ./internal/query ./internal/graph` runs Prometheus's suite, and random queries and histories under every placement. One case of the suite (`metric11`) expects an inexact average. `PANEDB_TEST_SEEDS=N` sets the seeds, and `PANEDB_QUERY_CORPUS` names a file of `{"expr": "..."}` lines to compare with Prometheus.
