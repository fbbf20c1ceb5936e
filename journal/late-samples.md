# Bursts of late samples, and the cost of corrections

## Problem

At 60,000 producers of 60 series, a burst of 20 million late samples took 166 s to be acknowledged,
on-time senders fell 161 s behind, 48 requests aged out, and the repeated p99 was 91 to 143 ms. In
the stall scenario memory rose 26% while 30% of the producers were stalled. At full size, the
ordinary late samples cost 0.65 cores.

Local figures are from a shared 32-core EPYC machine at load averages of 40 to 85, one run each.

## Wrong guess: the server's gate caused the slow admission

The documentation blamed the 503s. The old build took 1.67 million late samples in 2.0 s on four
cores, so I read the generator instead:

- The burst had 64 connections and one request per scrape. 64 requests of 60 samples per 30 ms is 128,000 samples/s, the rate that was measured.
- Its 333,000 requests went through a queue of 65,536, which blocked the one goroutine that also dispatches on-time scrapes.
- The steady late scrapes, some 9.5 minutes old, waited behind it in that queue and aged out.
- The backlog figure counted the burst's own requests.

The burst now has its own queue and 512 connections, which is a harder test. The old run's logs are
gone, so how much the gate added is not known.

## Admission

The gate was a real defect all the same. It admitted everything until a round had already taken
5 s, and then refused every late sample for 10 s. About 1% of live scrapes are late, because a
reordered scrape often misses its pane, so most batches of live senders would have got 503.

| Design | Setup | Acknowledged after | Worst 5 s p99 of panels; of writes |
|---|---|---|---|
| The gate | 3 nodes on 4 cores, 1.67 million | 2.0 s, corrected 4.5 s later | 161 ms; 89 ms (10 s intervals) |
| A limit of 1 s of corrections per epoch, available at once | The same, 3.3 million | 5.8 s | 319 ms; 350 ms |
| The same | 1 node on 3 cores, 2.5 million | 7.2 s | 37 ms; 2,100 ms |
| Paced over the epoch, with a class for mixed writes, and "recent" cut from 30 to 15 s | The same | 13.9 s | 56 ms; 83 ms |
| The same with 0.3 s per epoch (chosen) | The same | 28.9 s | 37 ms; 60 ms |

The unpaced design is in "Admit late samples in proportion to their measured cost". Its writes
waited 2 s, I believe because the newest third of the burst counted as recent and used up that
class. Age alone cannot tell a burst from a live sender, but the presence of on-time samples can.

On three machines of 8 cores, the 1 s design took the 20 million in 38.6 s with a p99 of 37, 51 and
58 ms. The generator's connections were the limit there: corrections took about 0.4 s per epoch.
That is why the target became 0.3 s.

The 0.3 s was checked at 60,000 producers only on three local processes of 5 cores: 127 s, 152
retries, and a p99 of 17, 35 and 57 ms. The fleet's miss lies in the first 5 s, when all 512
connections open at once, and was not traced. Admission slowed from 220,000 to 100,000 samples/s
during the burst, also not traced. The two runs differ in hardware, so they do not show what the
lower target gained, and it may be too low: a slow burst risks ageing out. Compare both on the same machines next.

Deferred samples wait on the receiving node and poll. Waiting on the leader would be fair, but would
hold its peer calls, and an immediate 503 would fail a `curl` import that only needs a few seconds.
Samples are charged only when a command is proposed: charging the round that asks for the labels of
new series could use up the limit in every epoch and never save them.

## The cost of a correction

`BenchmarkCorrection`: one partition of 940 hosts, the summaries of the full mix, late scrapes of
any age. Milliseconds of CPU per epoch; 625 scrapes are the partition's share of 20 million samples.

| Change, cumulative | 2 scrapes | 50 | 625 |
|---|---|---|---|
| Start | 33 | 384 | 3,837 |
| List the changed points once per node, instead of comparing and adding whole rows per summary | 25 | 239 | 2,823 |
| Series that hide the same late samples share a token and a batch | 21 | 187 | 2,084 |
| Shards of similar age | 22 | 199 | 1,979 |

The last step is within the noise of this benchmark. Listing late changes by runs of series removed
most of an allocation that was 3% of a burst's profile; it was not timed by itself. Reading labels
by column made no measurable difference (172 and 173 ms for 50 scrapes).

I did not build "recompute the affected panes once when most series are touched". With admission
paced, an epoch touches a few percent of the series at full size, and a third at 60 series per host.

### The steady cost

3,000 hosts with 20 times the usual rates of late scrapes, under all 4,000 panels, reproduce the
corrections of the full size (0.53 cores). Evaluation was a fifth of that. Most was allocating,
merging and collecting tables, because one scrape that is 9 minutes late makes every row 36 cells
long, although nine in ten rows change one or two.

With separate tables for the newest two panes, and no aligned copies on the owner, the nodes
allocate 194 MB/s instead of 362. In 30 s profiles the collector fell from 5.8 to 4.5 CPU-seconds, and
merging, decoding and preparing from 5.3 to 3.9. The total did not fall in that pair of runs: the
machine was busier in the second, in which the unchanged pane closes cost 55% more. On an otherwise
idle 32-core machine, alternating, the three nodes used 1.73, 1.64 and 1.81 cores before that commit
and 1.35, 1.64 and 1.53 after it.

## Stalls and memory

Wrong guess: the stall raises memory. In a local run of the old build, the peak (+41%) came while
one producer was stalled, and the 30% phase was normal. Samples every 5 s showed a table of 81 MB
and a growing summary at that moment: the rebuild and the warm-up of a replaced fleet panel. The
heads shrink during a stall (338 to 211 MB). A baseline phase is therefore no control. A second
cluster with the same seed and no stall is one, and against it the ratio stays at 0.92 to 0.93.
