# Counting the work of evaluations

## Problem

A request was charged the elapsed time of its units. Load therefore changed prices, prices flipped the plan, and flips added load. Nothing could price a read before it ran, and the estimate of placement ignored the window and the function.

## Design

Each stage adds to a counter of the running job, or to a shared one. A shared scan is divided by series times the job's own predicted cost per series, so a 6-day `predict_linear` pays for its window and not the 5-minute `rate` beside it. The same functions, applied to a number of series with an assumed 20 s interval and 6 series a batch, give the estimate.

## What failed

| Model | Cost over CPU time |
|---|---|
| Series, batches, samples, points and cells, with factors from old benchmarks of fleet-wide rebuilds | 0.76 for that rebuild, 0.02 to 0.08 for one host, 0.14 on a Kubernetes node, 0.12 at full size under overload |
| With index searches and fixed costs per shard, job and scan; factors at 0.8 of a fit to 63 cases | 0.71 on settled full-size Moraine, 0.67 and 0.74 with real clients, 0.50 for Kubernetes rules |
| The same, times 1.3 | 0.84 on a quarter of Kubernetes, 0.73 with real clients, 0.63 on Moraine while it recomputed stale panes, 0.45 on overloaded full-size Kubernetes |

The cluster figures compare `panedb_operator_cost_seconds_total` with a 30 s profile of one node, one run each.

- I expected samples and points to dominate. Most calls are small, and spend their time on first cache misses: a batch costs 2 µs, as much as 2,300 decoded samples.
- I scaled the fit down because its machine was overloaded. Loaded nodes were as slow, so the factors were then raised by 1.3.
- The first call of a recurring request was priced as a warm one, so the queue admitted far too many during a cold start.

The fit minimized the squared logarithm of cost over CPU time in `BenchmarkPartition`, `BenchmarkBacklog` and `BenchmarkLongWindow`; `-v` prints their counts. Before the last raise, the medians of three runs on an otherwise idle machine were 0.7 for the middle case, 0.34 to 0.40 for one host, for one series a host and for instant aggregates of 30 minutes, and up to 1.4 for sketches. So the target of 0.9 is missed, and a single kind of expression can be wrong by a factor of two. The model does not see the number of blocks in a range, or the cost of a regular expression.

## Admission

Only an index search precedes admission. At first, sharding and the listing of late changes did too, and refused calls wasted them. The search itself then took 18 of a node's 184 CPU-seconds under overload, nearly all for calls that were refused. Selections are now kept, and a retry reads only their size. At first that size stood for any time range of similar length. A read of panes before the first sample then left a count of 0, every correction looked more expensive than recomputing, and full-size Moraine took 10 to 14 cores. A size now counts only within two minutes of its range.

The pool first gave every worker to the query with the lowest tag. In goroutine dumps of three overloaded nodes, 7 of 21 workers were blocked at that query's dictionary or table. A query of over 200 ms now gets two workers while others wait, and new groups are encoded outside the lock. That gain was not timed by itself.

## The machine's share of the error

With the same factors, one later full-size run gave 0.64 to 0.73 on overloaded Kubernetes, 0.88 and 1.12 on two Moraine nodes, and 0.90 and 2.05 on two nodes with real clients. Nodes with equal work thus differ by more than the workloads do, so the factors were not raised again.
