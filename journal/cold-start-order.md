# The order of scans in a cold start

## Problem

Release 3be9870 missed 631 queries in a full-size cold start of Kubernetes, and 3,502 beside other processes. Of 695 CPU-seconds in 45 s,
no stage had over 6%, and few scans were repeated. One owner had 1,060 to 1,226 reads waiting for a scan at 10, 20 and 30 s, and
another had 27 at 30 s.

A tenth of the fleet with half of the panels and all rules, on three nodes and four shared cores, misses too. Its debug log showed why.

- **A first query needs several scans in sequence:** the check of a recorded name, its stored points, the unstored steps, and the
  gaps between sets that other queries have started. Each joined the end of the backlog. Panels over the workload rule spent 18 to 26 s
  in its check alone.
- **Batches of light scans had up to 150 summaries and took 12 s.** Their limit of 256 ms counted only the cost that was not expected to be
  shared. All their reads end together, so each of a query's scans waited that long.

## Changes

| Change | Measured |
|---|---|
| A scan is ordered by the start of its query, also on other nodes. A check counts as 30 s old | With the next row, see below |
| A light batch counts the whole cost of its reads | |
| An owner of 6 or more workers runs three scans of a tier at once, if they read different metrics | No gain on saturated cores: 221 misses against 95, and later 0 against 0 (one run each). It is meant for the 6 of 24 cores that were idle at full size |
| Tails and cells are not saved during an overload | Not by itself. Saves took 20 of the 695 CPU-seconds |
| New selectors are searched before the units start | Not by itself. Workers had waited 2.1 s for each other in a trace of 16 s |
| A source transposes its rows by page | `BenchmarkReplaceColumns`, ns per point: 18.7 and 20.1 before, 16.7 and 16.9 after; with two thirds absent, 12.0 and 13.0 against 9.4 and 9.5; one step, 34.5 against 38 and 43 |

`panedb loadgen cluster --workload kubernetes --hosts 6000 --panels 2000 --alerts 800 --seed 5531 --history 15m --bulk-history --nodes 3 --node-cores 3`:

COLDTABLE

## Wrong guesses

- **Deadlines give the order without a new field.** A client that sends a short `timeout` would then always overtake the others.
- **Refusals by the queue cause the misses.** They were a tenth of them, at 28 s, and would have timed out.

## Not built

| Plan | Why |
|---|---|
| Joins and top-k on the nodes that have the pods' rows | Moving per-pod cells took about 250 of the 695 CPU-seconds, so it is still the largest gain. But no label shows that a pod has one `instance`, and `kube_pod_info` has another. Nodes would have to agree on who has which group, at every epoch and under corrections |
| Registered advances | On three nodes the requests were 45 MB a minute, against 2.2 GB of replies, and nearly every metric has late samples at every epoch. The gain on 48 nodes is unmeasured |
| Owners balanced by load | It changes no total. The busiest node at full size was so because of the lookups of alert rules |
| Removing `query/prefix.go` | The stored steps would be a second answer, with its own forwarded call and its own read at every epoch. The list of changes would keep it valid, but not make it free |
