# Figures of the first release

These runs precede tiles and the Kubernetes and real-client workloads. The roofline table at the end has the floor of each stage.

Unless stated, figures are from 32-core AMD EPYC (Zen 5) virtual machines, with the synthetic [Moraine workload](../docs/loadgen.md). A **shared** machine ran other jobs, at a load average of 12 to 130. A **quiet** one ran only the benchmark, on a host with other tenants. Real fleets compress and query differently.

## Moraine on three nodes

All of Moraine: 31 million series in three copies, 1.57 million samples/s, 4,000 panels and 800 rules
(`--rules`), with fsync on. The load is `panedb loadgen --hosts 60000 --bulk-history --no-alert-queries`,
whose steps all lie on the pane grid, after at least 70 minutes of history. Each column is one run.
Bold marks a missed goal. **The goals are set for 30 minutes on separate machines, where they are not met.**

| Measure | Goal | One machine, `c6e3518`, 10 min | Three machines, `d36dab8`, 6 min |
|---|---|---|---|
| Cores, of 24 | 8 | 5.7 | **6.4 to 9.7**, about 8 |
| Peak anonymous bytes per series copy | 400 | 303 (564 with mapped files) | About 320 |
| Repeated p50: host, service, fleet, ms | | 2.2, 2.2, 2.6 | |
| Repeated p99, ms | 25 | 7.7, 8.6, 8.2 | **30 to 130, 27 to 143, 25 to 126** |
| First-seen p99, ms | 1,000; fleet 5,000 | 7, 46, 1,067 | At most 1,184, all classes |
| Pane end to publication, p99, s | 10 | 6.7 | |
| Publication until rules are evaluated, s | 2 | All 111 under 0.5 | |
| Late sample to correction, p99, s | 5 | 2.2 | |
| Write acknowledgement, p99, ms | 100 | 36 | **81 to 222** |
| Missed queries | 0.01% | 0 of 160,000 | None in those intervals |
| Wrong answers | 0 | 0 of 928, the failures below included | Not recorded |

- **One machine:** three processes with `--memory-limit 32GiB`, each pinned to 8 cores of a 32-core AMD
  EPYC (Zen 5) virtual machine. They share one disk and the page cache, and talk over loopback. The
  generator had the other 8 cores. The checker skipped 56 queries that read too many series. Pane closes
  took 0.65 cores, rules and other rebuilds 0.54, corrections 0.34, and warm-ups and probes 0.24.
- **Three machines:** virtual machines of 8 AMD EPYC cores and 32 GiB. Such machines write 240 to 310 MB/s
  and sync 32 KiB in 0.45 ms. The network is a tunnel with round trips of about 3 ms and 30 to 50 MB/s per
  link, which uses the nodes' cores too. The ranges are over every second 10 s interval of one of four
  generators. That commit lacks later changes to the lookahead, the plan, the collector and the flush interval.

| Event, on the one machine | Goal | Result |
|---|---|---|
| Cold start: 4,000 panels and the rules arrive at once | | 155 queries timed out, the last after 45 s. On three machines, a restart of all nodes gave timeouts for about 80 s |
| The coordinator is killed | Resumes within 3 s; p99 under 100 ms within 30 s | Full ingest held and no query missed. The slowest write took 1.8 s and the slowest host panel 1.7 s. Panels whose summaries were lost took up to **13.6 s**. From 30 to 60 s, p99 was at most 11 ms |
| It restarts after 60 s | Ready within 60 s | 15 s; no query missed |
| It returns with an empty disk | 15 minutes | 59 s for 16 GB; no query missed, and write p99 was 731 ms meanwhile |

Not measured: the highest load that holds the goals, and [stalls, late bursts](../docs/guarantees.md) and
[flips](../docs/placement.md) at full size. Keep `--retention` above the longest range plus
window of a panel: each read rebuilds the steps whose windows reach behind the retention cutoff.

## Against Prometheus and VictoriaMetrics

```sh
panedb bench --prometheus PATH --victoria-metrics PATH --vmalert PATH
```

The command starts one server at a time on loopback, with an empty directory, `GOMAXPROCS=8` and one copy of the data. It takes about an hour, of which panedb needs 10 minutes. Results stay in `--output-directory`, so `panedb bench` alone measures panedb again beside the saved peers. A second run with `--no-recording-rules` adds columns for that set-up.

| Stage | Measures |
|---|---|
| Load 70 minutes of 3,000 hosts (1.55 million series) | Samples per CPU-second, history |
| Live writes, 78,000 samples/s: 1 minute for the merges of the load, then 2 measured | Samples per CPU-second, live |
| 200 panels and 40 alert queries every 15 s: 1 minute of warm-up, then 3 measured | Cores, latency from the scheduled time, peak memory. panedb's answers are checked |
| Single requests that the idle server has never seen | Latency, and CPU until it is idle again. An empty answer is a failure |
| Restart, compaction, 600,000 new series | Time, disk, CPU |

| Server | Set-up |
|---|---|
| Prometheus 3.14 | Out-of-order ingest, XOR2 chunks, a memory snapshot at shutdown, 73 recording rules |
| VictoriaMetrics 1.150 | Deduplication, a result cache that late samples do not reset, the same rules in vmalert, whose CPU and memory count |
| panedb | Defaults. No rule, and no query is registered ahead |

Two differences favor the peers. Their recorded series have no history, so their panels return a few minutes of points where panedb returns an hour. And only panedb syncs a write to disk before it acknowledges it.

The first four columns are one run each on the shared machine, and the ratio is theirs. The load average reached 500 while Prometheus loaded its history, which flatters panedb. They are of release `3bc5fac`, whose benchmark measured live ingest right after the load.

| Measure | Prometheus | VictoriaMetrics | The same, `--no-recording-rules` | panedb | Against the best peer | Goal | panedb, quiet, three runs |
|---|---|---|---|---|---|---|---|
| Cores at full query load | 7.6 | 8.4 | 7.3 | 0.27 | 1/27 | 1/20 | 0.22 to 0.24 |
| Queries missed | 0.38% | 0.03% | 0 | 0 | | | 0 |
| Query p50 | 10.3 s | 8.7 s | 553 ms | 2.8 ms | 1/200 | | 2.8 to 3.2 ms |
| Query p99 | 21.1 s | 13.4 s | 13.8 s | 12 ms | 1/1,100 | 1/50 | 9.7 to 14.9 ms |
| Samples per CPU-second, history | 54,500 | 237,000 | 240,000 | 1,660,000 | 6.9 times | 5 times | 1,350,000 to 1,440,000 |
| Samples per CPU-second, live | 36,700 | 69,500 | 109,000 | 398,000 | **3.7 times** | 5 times | 590,000 to 608,000 |
| First-seen fleet p99 panel, CPU-seconds | 74.8 | 14.0 | 24.5 | 0.65 | 1/21 | 1/10 | 1.4 to 1.5 |
| Peak resident memory, GiB | 12.7 | 6.6 | 7.3 | 1.8 | **1/3.6** | 1/4 | 1.8 to 1.9 |
| The same without mapped files | 11.0 | 5.6 | 5.7 | 1.3 | 1/4.3 | | 1.3 to 1.4 |
| Disk bytes per sample | 5.21 | 1.75, rounded values | | 1.42, lossless | 0.81 | 1 | 1.41 to 1.43 |
| The same with the index | 5.79 | 2.46 | | 1.71 | 0.70 | | 1.72 to 1.73 |

- Both peers are saturated, so their cores understate their demand and their latency is mostly queueing.
- **Live ingest misses its goal.** Run side by side on the same four cores of the shared machine, a minute after the load, the current panedb took 528,000 samples per CPU-second and VictoriaMetrics 163,000: 3.2 times, in one run. At this low rate, costs per request and per flush make a sample three times as expensive as in a backlog.
- Memory is lower than in the table. In one run on the shared machine, the current panedb peaked at 1.46 GiB resident (0.94 anonymous) during the warm-up, and then held 1.2 GiB.
- The quiet runs used `--writes-only 20s --warmup 45s --duration 60s`, with the three sender styles running side by side. Their first-seen panel costs twice the CPU, which is at the goal's limit; the cause is not known.
- panedb cannot be made to compact, so its figure is that of its blocks as they are. With 24 hours of history it is 1.13, against 1.40 and 4.51.

## Other requests

One request each, in milliseconds, from the same runs. Bold marks a peer that wins.

| 3,000 hosts | Prometheus | VictoriaMetrics | panedb | panedb, quiet |
|---|---|---|---|---|
| First-seen p99 panel: fleet | 49,500 | 4,070 | 95 | 223 to 245 |
| The same: largest service | 8,550 | 547 | 22 | 40 to 65 |
| The same: one host | 15 | 5.8 | 3.2 | 2.2 to 3.5 |
| The fleet panel at a 20 s step | 44,000 | 3,510 | 87 | 192 to 208 |
| Instant fleet p99 | 3,980 | 3,140 | 33 | 47 to 71 |
| Instant fleet sum over 55 minutes | 5,100 | 1,020 | 21 | 43 to 59 |
| Subquery | 7,220 | 1,160 | 59 | 61 to 77 |
| Range result of 3,000 lines, 24 MB | 640 | 567 | 136 | 102 to 125 |
| Instant result of 39 MB | 1,420 | 1,750 | 463 | 342 to 446 |
| Series count by metric name | 2,070 | 6,030 | 54 | 30 to 45 |
| Label names | **1.2** | 36 | 4.9 | 2.3 to 3.3 |
| Metric names | **1.1** | **12** | 14 | 2.4 to 3.7 |
| Instances of one metric | 26 | **8.6** | 22 | 7.4 to 9.3 |
| Series of one metric and service, 6 MB | 182 | **118** | 130 | 76 to 119 |
| Restart, SIGTERM to ready | 57,400 | 2,620 | 2,190 | 976 to 1,080 |
| History load | 1,170,000 | 301,000 | 30,600 | 39,500 to 41,200 |
| Series created per CPU-second | 31,800 | 15,400 | 205,000 | 226,000 to 245,000 |

| 30 hosts: `--hosts 30 --history 24h --duration 2m`, shared | Prometheus | VictoriaMetrics | panedb |
|---|---|---|---|
| Fleet rate, 6 h at 1 min | 644 | 39 | 8.8 |
| Fleet rate, 24 h at 5 min | 1,300 | 77 | 13 |
| One host's rates, 24 h at 1 min | 105 | 34 | 18 |
| Query p50; p99 | **2.9**; 17 | 4.3; 22 | 3.1; 12 |
| Write acknowledgement, p99 | **23** | **26** | 45 |
| Label names; metric names; instances | **1.3; 1.2; 1.1** | 5.6; 3.0; **1.8** | 1.6; 1.5; 2.0 |
| History load, seconds | 130 | **70** | 107 |
| Cores; resident GiB | 0.046; 0.23 | 0.060; 0.27 | 0.028; 0.13 |

A write waits up to 40 ms to share an fsync. Label calls visit all 64 partitions and are exact about the time range. A node that takes 10 hosts and no queries uses 0.014 cores and 17 MB of anonymous memory; three such nodes use 0.075 cores and 51 MB.

| `--sender`, quiet, three runs | Cores | Samples per CPU-second, history | Live |
|---|---|---|---|
| `per-host` | 0.23 to 0.24 | 1,340,000 to 1,400,000 | 569,000 to 589,000 |
| `batched` | 0.22 to 0.24 | 1,400,000 to 1,500,000 | 611,000 to 653,000 |

## Against the baseline

Commit `1a05b01` is the first that ran the workload end to end. Three nodes on one quiet machine, 6,000 hosts, three copies, the command of [journal/baseline.md](baseline.md) with `--history 35m --warmup 45s --duration 45s`. Each commit ran its own generator. Three alternating runs each, as median (range). No answer was wrong, or missed in the measured time.

| Measure | `1a05b01` | `c6e3518` | Ratio |
|---|---|---|---|
| Cores | 1.23 (1.07 to 1.34) | 0.85 (0.74 to 0.91) | 0.69 |
| Repeated p99, fleet, ms | 49 (39 to 52) | 15 (8.0 to 146) | 0.31 |
| Repeated p99, service, ms | 8.6 (7.0 to 12) | 11 (7.0 to 14) | 1.2 |
| Repeated p99, host, ms | 11 (7.0 to 49) | 6.1 (5.1 to 11) | 0.56 |
| Write acknowledgement p99, ms | 27 (26 to 28) | 47 (46 to 48) | 1.8 |
| Anonymous bytes per series copy | 247 (230 to 255) | 250 (245 to 256) | 1.0 |
| History, samples per CPU-second | 739,000 (690,000 to 794,000) | 794,000 (707,000 to 814,000) | 1.07 |

Only the cores and the write latency differ by more than their ranges, and the run with 146 ms is unexplained. Writes are slower by design: a longer flush interval saves CPU.

## Roofline

The pane close and correction rows precede the [shared lookahead](operator-batches.md) and [cheaper corrections](late-samples.md). Floors are microbenchmarks of the bare operation, or estimates where marked. Measured figures are single runs on the shared machine, from the linked journal entries.

| Stage | Floor | Measured | What remains |
|---|---|---|---|
| [Decompress, decode, hash](write-path.md), ns per sample | 110, with one lookup | 197 to 210 | Checking the order of 10 labels |
| [Look up a series](store-series-index.md), ns | Sequential; or two overlapped cache misses | 9 to 10 for whole scrapes; 67 to 79 for mixed batches | TLB misses. Huge pages gained nothing |
| [Log](replication-speed.md), CPU µs per 200 KiB and fsync | 96 to 121, with `O_DIRECT` | 234 to 271 | The page cache, which catch-up reads use |
| [Apply and seal](store-head-layout.md), ns per sample | 30, estimated | 65 for whole scrapes; 120 for mixed batches | Three dependent cache misses; a flat encoder profile |
| [Whole write path](peer-benchmark.md), ns per sample | 400, estimated | 600 to 740 for a backlog; 1,650 to 2,500 at 78,000 samples/s | At a low rate, costs per request and flush |
| [Pane close](operator-lookahead.md), ns per series evaluation | 11, from columns of window ends | 15 to 17 | Decoding long windows every eighth pane |
| [Correction](operator-design.md), ms per partition and epoch | Not computed | 5.6 | Evaluating each late series at two epochs |
| [Rebuild of `sum(rate())`](operator-batches.md), ns per series and step | 2.0, by instruction count | 2.2 to 3.3 | Cache misses while locating rows and labels |
| [Read 600 groups of cells](maintained-cells.md), ms | 0.26, at 11 GB/s | 0.34 to 0.54 | A [refresh](answer-cache.md) reads only a sixth of them |
| [`histogram_quantile`](histogram-quantile.md) of 600 rows, ms | 0.1, at 11 GB/s | 0.39 | Grouping rows by labels |
| [Print a float](json-encoding.md), ns | 25, estimated | 47 to 53; `strconv` takes 119 to 132 | Placing the digits |

Decoding, pane closes, rebuilds of rates and cell reads are within about twice their floors. `histogram_quantile`, mixed batches and low-rate writes are four or more times above theirs.
