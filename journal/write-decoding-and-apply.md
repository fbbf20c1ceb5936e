# Decoding and applying writes

## Problem and method

At full size (Kubernetes, 60,000 hosts, three nodes, 1.345 million samples/s), writes took 35% of 8.2 cores. Small runs had pointed at Raft, system calls and thread switches. Those are paid per round, and at full size they are under a fifth of the write path. The rest is paid per sample.

All figures are from one virtual machine with 32 Xeon CPUs at 2.1 GHz, shared, at a load average of 40 to 110. Equal binaries differed by up to 40% in runs of whole clusters, so single changes were timed in throwaway benchmarks, on requests of `panedb loadgen`, alternately or side by side.

| Stage at full size, ns per sample, all copies | 3be9870 | 8f97ccb4 | Floor |
|---|---|---|---|
| Decompress, again for the keys of new series | 125 | 65 | 32 |
| Decode and hash | 281 | 152 | 60 |
| Look up series | 186 | 165 | 50, with the next row |
| Split, combine, encode, reply | 242 | 223 | |
| Raft and log | 173 | 150 | 120 |
| Apply | 401 | 344 | 120 |
| Producers' progress and barriers | 104 | 98 | |
| Seal | 204 | 180 | |
| Merge | 183 | 82 | |
| **Sum** | **1,900** | **1,458** | |

Each column is one CPU profile of 60 s, without `net/http`, the peers' sockets, the scheduler and the collector. The second build has other changes, the rows that were not touched fell by 5 to 13%, and merges come in bursts. So about 220 ns are these changes. **The goal of 800 ns is missed.**

## What each change gained

| Change | Measure, ns per sample | Before | After |
|---|---|---|---|
| Snappy elements copied 64 bytes at a time, with AVX2 | Kubernetes; the same from golang/snappy's encoder; Moraine | 112; 160; 74 | 45; 74; 32 |
| Long labels, and names that share 8 bytes with a replica label, in the scanner's inner loop | Label scan, in the profiles above | 171 | 70 |
| One loop per timestamp in an append; the active set by words; short runs of IDs without a branch | Apply, one copy, 4 million series in 8 queues; four pairs of runs | 115 to 131 | 95 to 113 |
| The scan for a neighbor's hash as its own loop, with a prefetch | Look up and encode; two pairs | 86, 87 | 71, 80 |
| One election for the equal series of a scrape | `BenchmarkApply/pair`; with held values | 173, 185; 206, 192 | 120, 114; 127, 127 |

Every series of kube-prometheus has the label `prometheus`, which the filter took for `prometheus_replica`.

## OTLP

pdata's unmarshaling, its size check and the translator allocated 33 objects per sample. Gauges, sums, classic histograms and summaries are now read from the protobuf bytes, and allocate about 1. pdata gets the request without its metrics, and then each metric that has anything unusual. So an exponential histogram slows only itself, and refusals are still written once.

A second, whole-request decoder was rejected on paper: it would have repeated the parts, the order by pane and `target_info`. JSON is converted to protobuf, which let the older shortcut for pdata's points be deleted. A malformed exemplar no longer fails a request, since nothing reads it.

Wrong guess: that a `KeyValue` starts with its key. pdata encodes fields in reverse, so the first version read nothing directly, and its comparison with the translator passed. A test now requires that both orders take the new path.

| Three nodes, writes only, 131,000 samples/s; one run, side by side at a load average of up to 240 | 3be9870, ns per sample | After | Remote write beside them |
|---|---|---|---|
| OTLP | 9,632, falling behind | 5,505 | 3,385 |
| Pairs, per saved sample | 8,082 | 7,577 | 4,061 |

So OTLP takes 1.6 times the CPU of writes, and pairs 1.9 times. The goals of 2 and 1.4 are for the whole job, which was not run with either. Of the OTLP profile, decoding is still a third and gzip a tenth.

## What failed

| Attempt | Result |
|---|---|
| The snappy loop in Go, with four 16-byte moves | 127 ns against 141 |
| Look up only the first series of each timestamp, and scan forward | 59 to 64 ns against 52 over 12 copies of an index; 7.5% of a node's profile against 5.2% |
| Index files in huge pages, for the third time | 53 ns with and without, over 2 GB of mappings |
| Flush when the gateways of recent rounds have arrived, or after 8 ms (c0609322) | Three nodes, 600 requests/s, side by side: 2,180 ns against 2,129, as many fsyncs, p99 52 ms against 54 |
| Write the log when the leaders of the last round have arrived (b6a4974c) | The same: 2,118 ns against 2,077, 115 fsyncs/s against 128. Two clusters of 12 nodes overloaded the cores |

A lookup takes 45 to 72 ns up to 8 million series and 165 at 30 million, at the first load of a slot or a hash. No benchmark reproduced that, so its cause is not known.

## Wide clusters

Writes only: 540 Moraine hosts scraped every second, in batches, to all nodes. 64 partitions, `GOMAXPROCS=1`, four cores, one run each.

| Nodes | Samples/s | Cores | Peer frames and calls/s | fsyncs/s | Thread switches/s |
|---|---|---|---|---|---|
| 3 | 273,000 | 0.61 | 640 | 151 | 5,200 |
| 12 | 273,000 | 1.17 | 3,800 | 665 | 18,400 |
| 48 | 229,000, falling behind | 2.40 | 10,200 | 2,440 | 61,000 |

**The goal of twice the cores on 48 nodes is missed**, at 3.9 times or more. The excess is about 0.04 cores per node, and follows rounds, not samples. On 12 nodes sockets and TLS are 15% of the profile, the scheduler and its monitor 14%, Raft 10% and the log 6%.

Not built: the same followers for all of a leader's partitions. By calculation it halves the frames of 12 nodes, and saves little on 48, where a node leads one or two partitions. Rounds of 80 ms would halve the excess, and miss the write p99.

On 48 nodes with `--memory-limit 512MiB`, creating 1.5 million series saturated the four cores for a minute with almost no write acknowledged. It was [profiled later](bugs/overloaded-wide-cluster-acknowledges-late.md).

## Latency and memory

In a trace of the release at full size, a quiet round commits about 10 ms after its end, and 95% of the fsyncs of that run take under 3 ms. The p99 of 195 ms comes from the 2 s of a pane close: all 8 processors are busy, and each of a write's goroutines waits 10 to 30 ms. That was not changed here.

Of 550 anonymous bytes per series copy, heads are 65 and the write path's heap 9. A gateway has no cache of series.
