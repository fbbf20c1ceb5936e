# Operators during a cold start

## Problem

Two minutes into a full-size Kubernetes cold start, the operators had 33 to 40 of a node's 180 CPU-seconds per 30 s, and their units took four to five times their CPU time. With real clients, a node scanned over 500 million whole windows before it settled. `panedb_operator_scanned_series_total` gave the causes.

Cluster figures are from one node in one run, on hosts whose speed varied, with other changes between the runs. No gain below was timed by itself.

## Priority

I blamed the workers' nice value, and their yield after each 1 ms turn once they were back at normal priority. Now a reserved call over 3 s old restores the normal priority, and workers yield only without spare processors.

The guess was mostly wrong: the operators' share rose only to 37 to 48 CPU-seconds. The machines were saturated, and Go gives each runnable goroutine an equal time slice whatever its thread's priority. Only less work elsewhere can give the workers more.

## Scans that a lookahead could have served

| Cause | Series, millions | Change |
|---|---|---|
| The read's epoch is older than the lookahead's | 113 | It was refused after every restart or extension. Now it uses the kept lists of late changes, and scans only those series. A missing width is added by the next call, not at expiry |
| No earlier pane within 45 s | 93 | The third call at one pane creates the lookahead too |
| The read is before the lookahead's range | 39 | A restart at once, as long windows already had |
| The request is not recurring | 328, mostly of older panes | It uses a cached family's bindings for the last 3 minutes. Older steps would add ended series to the shards of every pane close |

The first change also deleted the epoch of each run and the list of extensions. On a settled single server with 5,000 hosts, older epochs then scanned 1,432 series in 30 s. A settled full-size node, with four times the series, had scanned 2.7 million.

## Memory and label work

- Other caches filled the budget, so bindings were refused and pane closes ran cold: 6 million series on one node. With half of their limit guaranteed, the next run had none.
- Index searches before admission took 4.3 to 5.2 CPU-seconds per 30 s, and 2.9 once the estimate sampled partitions. The rest includes recurring families, which need every partition. A sample continues until it finds series, because one exporter can hold a whole metric; that estimate can be eight times too high.
- Dictionaries and sums grow by doubling, lookups share their lock, and rebuilt rows share allocations. The node still allocated 1 GB/s; the operators had been a quarter of that.

## Not built

| Idea | Reason |
|---|---|
| One lookahead for overlapping selectors | Of 104 MB with real clients on 1,500 hosts, per-service copies were 16%, and the largest copy for a join 9%. A narrow query would have to visit every shard of its metric |
| `without` from label numbers | Reading the label sets dominates, and would remain |
| Lookaheads outside the Go heap | The collector's headroom follows the allocation rate, not the live heap |
