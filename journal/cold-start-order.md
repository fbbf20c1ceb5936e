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

| Build | Misses | p99 of first-seen queries in the warm-up, s |
|---|---|---|
| 3be9870 | 234; 0; 0 | Over 30; 26.0; 20.7 |
| With the last four rows | 221; 95 | Over 30 |
| With the first two rows, and the restricted lookups of alert rules | 0; 0 | 24.8; 21.5 |
| With interned labels and the changes below | 0; 0 | 11.9; 20.1 |

Each figure is one run on a machine whose load varied, and the builds have other changes too. The ranges overlap, so these runs do not prove the gain. At full size, a build between the last two rows
missed 1,141 queries. It got 13 to 17 of its 24 cores, beside a load average of 80. One owner again had most of the waiting reads.

Since then, the repeat of a slow first request reuses that one's settled steps, and constant rows are read without a branch per cell. Neither was timed by itself.

## Other findings

- **Long windows over a young recorded name** rebuilt 45 steps of the rule at every epoch: 3% of the counted work of the partitions. They now read tiles. The first version gave
  `step()` in a rule the value of a range query, which a comparison with Prometheus caught.
- **A restart of all nodes** missed 20 queries at 3,000 hosts. The five that the report lists found no listener.
- **A rolling restart** missed none, with a worst p99 of 232 and 455 ms (two runs), in the second span after the last return. In the traced run, panels over the
  workload rule had lost their answer, and scanned 3 or 4 panes before their live tails. The likely cause was [the check of that name](handover-at-full-size.md).

## Wrong guesses

- **Deadlines give the order without a new field.** A client that sends a short `timeout` would then always overtake the others.
- **Refusals by the queue cause the misses.** In one run they were 21 of 83 logged failures, and came when 15 s of work was ahead.

## Not built

| Plan | Why |
|---|---|
| Joins and top-k on the nodes that have the pods' rows | Moving per-pod cells took about 250 of the 695 CPU-seconds, so it is still the largest gain. But no label shows that a pod has one `instance`, and `kube_pod_info` has another. Nodes would have to agree on who has which group, at every epoch and under corrections |
| Registered advances | On three nodes the requests were 45 MB a minute, against 2.2 GB of replies, and nearly every metric has late samples at every epoch. The gain on 48 nodes is unmeasured |
| Owners balanced by load | It changes no total, and a cold start is over before any load is counted. There, the nodes took 238, 263 and 198 CPU-seconds |
| Removing `query/prefix.go` | The stored steps would be a second answer, with its own forwarded call and its own read at every epoch. The list of changes would keep it valid, but not make it free |

## A lasting overload

If repeated panels exceed the capacity, the most expensive should be refused at once. "Limit the wait of repeated reads after a minute of congestion" then gave
them the limits of unshared reads, and the next commit removed it. With 3,000 hosts, 6,000 panels and `--summary-memory 4MiB` on four shared cores, 18% still missed after 100 s,
in every class, and at least 30 queries a second ran for 29 s. That is one run, without a control. With 3,000 panels, neither build missed any after its cold start.
The backlog sees only the reads that wait for a scan, so the other waits of an overload are the next suspect.
