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
  240,000 rows by 120 steps each, and allocated 28 GB in 100 s. Settled steps now read the stored points.
- **Stored points equal their expression.** Not after an import or a deletion: a panel showed 1 where an instant query
  showed 2. A rewrite that covers stored points now asks the partitions for their history generation, once per epoch.
- **Counting a rule's series every 30 s is a cheap health check.** It gathers both sides of a join: 2 to 3.5% of
  a node's CPU on the probing goroutine alone. A probe now looks for the causes of a failure, duplicate keys on
  the one side and overwritten labels, and most rules provably have none.
- **Rules can run freely during a history load.** They took about 8 of 24 cores. They now use a tenth of the time.

## Failures

A query with pushed-down matchers does not see a duplicate in another namespace, which fails the whole step in
Prometheus. Evaluating the whole rule for each read would be exact, and would stop those dashboards for 15 minutes
after one failed step. Probes write the failed steps as markers instead. Alert rules ignore the markers, so that their
result does not depend on when a failure was noticed. [Checks at each epoch](recorded-name-checks.md) have since replaced the probes' markers.

## Long windows

A window of days gathered its stored points at every step.

| Option | Outcome |
|---|---|
| Split the window at the boundary in PromQL | Not built: a sum would be rounded twice |
| One digest that slides | Not built: it is mutable across epochs, and an extreme cannot be retracted |
| Immutable digests of aligned ranges, merged as a binary tree | Chosen. A few samples with the same exact sum stand for the interior |

`BenchmarkWindowOnRecordedName`, 20 series, ms per step, three alternating runs on a shared machine:

| Window | Before | After |
|---|---|---|
| 5 m | 0.69, 0.68, 0.68 | 0.96, 0.57, 0.60 |
| 6 h | 3.2, 3.4, 4.3 | 1.7, 1.7, 1.7 |
| 30 d | 41, 48, 42 | 1.7, 1.8, 2.0 |

Without a cache of the window's older end, 30 days took 3.1 ms (one run), mostly verifying pages of a large block.
A long window still costs three times a short one: it holds 40 to 60 unstored steps, not 20, and they are computed at
each epoch. `rate`, `increase`, quantiles and subqueries still gather their points.
