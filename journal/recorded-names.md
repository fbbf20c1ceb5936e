# Queries over recorded names

## The problem

A recorded point is stored only when late samples can no longer change it. Each read of a recorded name
therefore recomputed the last 10 minutes of the whole rule as raw points, on one node, and was never
maintained. kube-prometheus's dashboards read such names, with hundreds of thousands of series.

## Options

| Option | Outcome |
|---|---|
| Store points at once, and overwrite them on corrections | Not built: the store keeps the first value, and every pane would write every recorded series |
| A node for views in the compiler and the graph | Not built: every operator and sharing rewrite would have to know it |
| Rewrite the query text to ordinary PromQL | Chosen. `r[5m]` is `(expr)[5m:interval]`, an unaligned `r` is `last_over_time((expr)[interval:interval])`, and rules of one name are an `or` |

Kubernetes with `--hosts 600 --panels 200 --alerts 800`, one node, 15 minutes of history, 15 s measured after 15 s,
on an otherwise idle machine, alternately. The commit also adds the waiting for producers.

| Commit | Cores | Repeated p99 in ms: host | Service | Fleet |
|---|---|---|---|---|
| 40073e0 | 0.50, 0.56, 0.48 | 85, 107, 98 | 151, 191, 117 | 117, 152, 134 |
| 98326c5 | 0.31, 0.36, 0.32 | 33, 53, 52 | 70, 58, 110 | 36, 27, 31 |

## What the random comparison found

`TestRewriteChangesNoAnswer` compares bytes with and without the rewrite. 1,200 seeds found three mistakes.

- Omitting the recorded name where the parent drops it anyway split one series in two, when its rows came from different metrics. It also changed the order, and so the rounding, of `stddev`.
- `(-3) ^ x` lost its parentheses.
- An expression with `@ time` changes after its points are stored, if that time was still ahead. It is not expanded.

## Wrong guesses

- **A one-hour panel should be one expanded query.** At 30 million series, first reads of joins took 50,000 to
  240,000 rows by 120 steps each, and allocated 28 GB in 100 s. Settled steps now read the stored points, unless the
  expansion has no final aggregation or many-to-one join.
- **Counting a rule's series every 30 s is a cheap health check.** It gathers both sides of a join: 2 to 3.5% of
  a node's CPU on the probing goroutine alone. A probe now looks for the causes of a failure, duplicate keys on
  the one side and overwritten labels, and most rules provably have none.
- **Rules can run freely during a history load.** They took about 8 of 24 cores. They now use a tenth of the time.

## Failures

A query with pushed-down matchers does not see a duplicate in another namespace, which fails the whole step in
Prometheus. Evaluating the whole rule for each read would be exact, and would stop those dashboards for 15 minutes
after one failed step. Probes write the failed steps as markers instead. Alert rules ignore the markers, so that their
result does not depend on when a failure was noticed.

## Not solved

A window of days over a recorded name gathers its stored points. Splitting it at the boundary in PromQL would round a sum twice.
