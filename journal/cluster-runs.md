# Past runs of clusters

These measurements were made up to release `da79500`, before roles, relayed links and demotion.

## The curve

Node processes with `GOMAXPROCS=1` over loopback, on a shared 32-core AMD EPYC (Zen 5) virtual machine, with data in `/dev/shm`. Each figure is from one run, made before release `3bc5fac`. Other work kept the load average between 20 and 45, and above 100 for the last two columns, so the latencies are upper bounds.

```sh
GOMAXPROCS=1 panedb cluster --nodes N --partitions P --rules rules/alerts.yaml
panedb loadgen --hosts 3000 --series-per-host 100 --panels 200 --alerts 40 --no-alert-queries \
  --history 5m --warmup 25s --duration 30s --target ...
```

| Nodes; partitions | 6; 60 | 20; 60 | 60; 60 | 100; 100 | 250; 250 |
|---|---|---|---|---|---|
| Start until all are ready | 0.9 s | 0.9 s | 1.5 s | 4.2 s | 8.3 s |
| Idle: cores of the coordinator | 0.019 | 0.021 | 0.027 | 0.029 | 0.054 |
| Idle: cores of the median node | 0.016 | 0.013 | 0.011 | 0.008 | 0.007 |
| Idle: anonymous memory of the median node | 11 MB | 10 MB | 9 MB | 9 MB | 10 MB |
| Idle: open files of the median node; the most | 38; 53 | 40; 149 | 39; 389 | 40; 656 | 39; 1,556 |
| Idle: epoch open to publication, mean | 4 ms | 10 ms | 17 ms | 69 ms | 155 ms |
| Loaded: targets | 6 | 6 | 6 | 100 | |
| Loaded: cores of all nodes; of the coordinator | 0.44; 0.08 | 0.82; 0.06 | 1.34; 0.06 | 2.31; 0.07 | |
| Loaded: open files of the median node; the most | 75; 92 | 126; 208 | 176; 593 | 318; 950 | |
| Loaded: epoch open to publication, mean | 22 ms | 33 ms | 62 ms | 248 ms | |
| Loaded: repeated p99 of host, service and fleet panels | 15, 55, 58 ms | 13, 39, 44 ms | 12, 42, 41 ms | 95, 93, 220 ms | |
| Loaded: write p99 | 45 ms | 44 ms | 44 ms | 199 ms | |

The 100-node run kept its data on one shared disk. The machine could not carry 250 loaded nodes.

| Merging one read of 480 groups by 241 steps | Received | Time on one core |
|---|---|---|
| 1,000 replies, without relays | 812 MB | 3.8 to 6.0 s |
| 10 replies, as at each level of the tree | 10 MB | 43 to 56 ms |

The command is `go test ./internal/summary -run '^$' -bench MergeAtRoot -cpu 1 -count 3`.

## 128 machines of one core

**Moraine on 1,000 nodes is not measured**: [the one attempt](thousand-nodes.md#the-attempt-on-1000-machines) lost machines before the cluster was founded. This run gives each of 128 nodes the series that one of 1,000 would hold.

The machines had 4 GiB each, in three zones, with round trips of 2 ms or more. Four more sent `panedb loadgen --hosts 60000 --series-per-host 60 --exporter-series 100000 --history 30m --no-alert-queries` to 64 of them, with 800 rules loaded. It is one run of commit `62289f3`. Latencies are one generator's, for each 10 s of the 2.5 minutes after the cold start.

| Measure | Goal at 1,000 nodes | Result |
|---|---|---|
| Ingest | Full | 188,000 samples/s with no backlog |
| Epoch open to publication | 2 s | Mean 0.48 s; all 7 sampled under 1.3 s |
| Repeated p99: host, service, fleet | 100 ms | **120 to 265, 96 to 308, 62 to 242 ms** |
| Cores of the coordinator; of all nodes | 0.5 | 0.25; 20 |
| Cold start | | Timeouts for 1 minute |
| Four nodes of one zone killed | The promises hold | No query missed. The worst p99 of 10 s was 630 ms for queries and 1.0 s for writes |
| Wrong answers | 0 | 0 of 196 checked |

## Ten times Moraine

**The target is missed.** Forty nodes take the writes, but 40,000 panels that start at once did not reach a steady state in any run, and the 8,000 rules are not measured. The [journal](ten-times-moraine.md) has all five attempts. They precede release `3bc5fac`, and so the present planner, warm-ups and rule evaluation.

The cluster was 40 virtual machines of 8 cores and 32 GiB in three zones, with 120 partitions, three copies and 301 million series. Twenty-four more machines ran `panedb loadgen --hosts 600000 --exporter-series 1000000 --no-alert-queries`. Each column is one run. Processors can differ by a factor of 2 between machines, and the network's tunnels use the nodes' cores, outside these figures.

Scaled down: there are no rules, the history is 6 minutes and not 70, and the large exporter has Moraine's million series. In the last column every panel has a 15 s step (`--other-steps 15s`).

| | Writes only, 45 s | Panels, 51 s after 180 s of warm-up | Panels, 100 s after 140 s of warm-up; 2 nodes of one zone killed at 60 s |
|---|---|---|---|
| Samples/s | 15.2 million | 15.1 million | 15.2 million |
| Cores | 56 | 234 | 195 |
| Cores per million samples/s | 3.7 | 15.5 | 12.8 |
| Anonymous memory: all nodes; the largest | 95; 3.0 GiB | Peaks of 427; 22 GiB | Peaks of 477; 24 GiB |
| Write acknowledgement, p99 | 92 to 118 ms (one shard, per 10 s) | 5.5 s | 3.7 s |
| Largest write backlog; refused writes | 0 s; 0 | 10.3 s; 0 | 10.9 s; 0 |
| Repeated host, service and fleet panels, p50 | | 166, 357, 219 ms | 130, 347, 183 ms |
| The same, p99 (the timeout is 30 s) | | 2.1, 30, 30 s | 12.7, 30, 30 s |
| First-seen, p99 | | 5.4, 30, 30 s | 7.4, 30, 30 s |
| Missed queries | | At least 16% | 23.6% of 264,760 |
| Wrong answers | | 0 of 6,881 checked | 0 of 5,389 checked |
| Epoch open to publication, mean | 71 ms | 2.5 s | 1.4 s |
| Pane end to publication, p99 | | 11.7 s | 16.0 s |
| Late sample to correction, p99; maximum | | 9.8; 9.8 s | 10.3; 27.9 s |

- The panel columns measure a saturated cold start, so they do not show whether cores per sample stay within 1.3 times those of three nodes. In the longest run, one shard's timeouts had fallen to 2% after 7.5 minutes.
- Most checked answers are of host panels. The last column has 24,655 strictly compared points, of which 319 are of service and fleet panels.
- The coordinator marked the killed nodes dead within 2.3 s. One shard's write p99 was 1.4 s for the next 10 s, and 0.4 s before and after.
- Creating the series took about 35 s. The history loaded at 45.8 million samples/s, on about 75 cores once the series existed.
- After all 40 processes were killed at once, all were ready again within 16 s.

## A slow node

With one of 40 nodes stopped for 300 ms of every 320, the p99 of writes and of service panels was about 300 ms for the first 15 to 25 s, and then 22 to 45 ms. `panedb_summary_hedges_total{outcome}` counts hedges. Requests sent to the slow node itself stay slow.

## Skew

Six nodes, 64 partitions, 2,000 hosts of 100 series and 400 panels. No run had a wrong or missed answer.

| Case | Cores per node | Result |
|---|---|---|
| No skew | 0.059 to 0.071 | Series per node within 4% of the mean |
| One exporter with half of all series | 0.043 to 0.088 | Its three nodes keep 8 or 9 replicas and the others 55 or 56; series within 12% of the mean |
| Every query reads one metric | 0.054 to 0.069 | One owner holds 100 of the 101 summaries |
| `--summary-memory 256KiB`, too little for the large summaries | 0.096 to 0.124 | They are rebuilt; the fleet p99 goes from 29 to 593 ms |
| No series has the partition label (1,000 hosts) | 0.079 to 0.096 | Series within 4% of the mean; every read asks every partition |

An `instance` is never split over partitions, and a summary is never split over owners.

## Growing and shrinking

`go test ./test/membership -v -hosts 1500 -series-per-host 300 -partitions 64` adds three nodes to three under 54 queries/s, and then drains them. It took 27 s to grow and 3 s to shrink, with no wrong, missed or refused request. At six nodes each held within 2% of the mean series count, and led 8 to 14 partitions. The defaults make it a small test.

## Replica moves

| 64 equal partitions, from 3 nodes to | Replicas moved | Highest node load over the mean | Highest leader load over the mean |
|---|---|---|---|
| 6 | 93 | 1.03 | 1.03 |
| 12 | 153 | 1.06 | 1.12 |
| 40 | 189 | 1.04 | 1.25 |

The figures are the planner's, from `go test ./internal/coordinator/allocation -v`.

## Replication alone

`GOMAXPROCS=6 go test ./internal/replica -run XXX -bench .`: three hosts with 64 groups in one process, TLS over loopback, real fsyncs, an empty state machine. The machine is a 32-core AMD EPYC virtual machine under heavy load from other jobs; ranges are over three runs. Cores are for all three hosts.

| Measure | Result |
|---|---|
| Idle | 0.02 to 0.03 cores |
| 15 MB/s in 3,000 commands a second | 0.37 to 0.51 cores; acknowledgement p50 27 to 33 ms, p99 53 to 93 ms |
| Bulk load | 83 to 387 MB/s |
| ReadIndex on an idle leader | p50 0.04 to 0.14 ms, p99 0.4 ms |
| Links of 30 MB/s | 98% of the link rate, no election, no entry sent twice |
| Node stopped, until every group takes writes | 1.9 s, the worst of 24 |
| Node restarted, longest write to every group | 0.24 s, the worst of 24 |
