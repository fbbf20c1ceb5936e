# Ten fleets on twenty machines

**The question that one machine cannot answer.** Do ten fleets (310 million series, 40,000 panels, 8,000 rules) hold their service levels on 50 cores, also while a zone is lost? They need about 250 GB of memory, twice that of the largest single machine. Local runs on 3, 12 and 48 processes gave the [cost per node](write-decoding-and-apply.md#wide-clusters), but not the cost of queries across all fleets, of a real network, or of owners whose load is ten times as uneven. The smallest cluster that holds three copies has 20 nodes of 8 cores and 32 GiB.

A billion series are run only if ten fleets hold.

## First run: they do not hold

Release bbeab1f, `--workload moraine-real-clients --fleets 10 --hosts 60000 --seed 8101`: 310 million series, 40,400 panels and 8,080 rules as instant queries. Twenty servers in three zones and three generators were virtual machines of 8 cores on shared hosts, 3 ms apart, with `--memory-limit 28GiB --max-active-series 80000000`. Their hosts took 1 to 44% of their CPU time away, so the slowest node set the pace. One run.

| Phase | Result |
|---|---|
| Creating the series | 200 s on 70 cores. Merges of index segments were a quarter of that CPU |
| Writes only, 15.6 million samples/s | 26.4 cores, or 1,690 ns per sample; 110 GiB anonymous; p99 175 to 761 ms |
| All panels at once, after 15 minutes of samples | 108 cores and 397 GiB. From 180 to 325 s after the start, 29.7% of 465,964 queries missed, and writes fell up to 30 s behind. It was not converging, so no zone was stopped |
| Checked answers | None of 4.9 million strict points was wrong |

**The bottleneck is the pane closes of large summaries, not the width of the cluster.** Of 3,258 CPU-seconds in 30 s, closes took 1,108, first scans and rebuilds 709, and collection 145. Peer messages took under a tenth.

- The plan alone needed 60 cores of counted work, against about 3 for one fleet. Each fleet has its own windows, and the 480 queries across fleets read ten times the series. So the planner chose 18 summaries over all 73 million histogram buckets, one for each window, step and grouping, at 1.7 to 3.3 cores each.
- Every one of them was still `warming` after five minutes. Their first scans cost about 130 CPU-seconds each, and all first scans together got 8 cores: an owner runs one at a time, for at most half of the time, and none while it is overloaded. The overload lasts until they are warm.
- Bindings and lookaheads were at their budget of 3.4 GB per node. Updating lookaheads took 418 of the closes' 1,108 CPU-seconds, and 99 million series in 30 s were scanned only because that cache was full.
- A metric has three owners on 20 nodes. Their counted loads ranged from 0.2 to 12 cores, and one had filled its summary budget while the cluster used 12% of the total.

**Wrong guesses.**

- That the history would load at four times its own speed. It loaded at about twice, and the shards began their queries by the clock, 950 s behind. The run that counts used `--history 5m --history-speed 1.5`.
- That a second generator could continue after a gap of five minutes. Every series then counted as returning, and the leaders' lookup of each one's last sample took 42% of all CPU, about 13 µs per series. A fleet that returns from a long outage pays that once. Reading the values in the first of its two scans, instead of scanning again, gained nothing: 3.1 to 4.4 µs before, and 3.7 to 4.4 after (`returning-ns/series` of `BenchmarkPartition`, three alternating runs). It was not kept.

**Power loss.** The same 20 machines then ran `faultcheck drive --seed 8102` with rules, and all lost their power at once for 3 s. There was no violation among 1.1 million acknowledged samples.

## Second run

**The question.** The first run never settled, so it says nothing about steady cost or the loss of a zone. Do ten fleets settle with the changes to lookaheads, planned scans and write rounds, on the basic `moraine` workload, whose panels share one step? If so, what does a lost zone cost?

Commit 2648d425, `--workload moraine --seed 8203`, on 20 other machines and two generators, with the same flags. Their hosts took up to 0.7 s for each CPU-second that they ran. One run.

| Time since the first panel | Result |
|---|---|
| To 8 minutes | The misses of one shard fell steadily, from 3,600 to 820 in 10 s |
| The best minute, from 7 minutes | 93.5 cores and 381 GiB. 22.6% of the queries missed. Host panels had a p99 of 361 ms, and writes of 2.5 s |
| From 8 minutes | It relapsed. Several nodes had just gained shed levels, and one was marked dead repeatedly. The cause was not traced |
| At 12.7 minutes | The kernel [killed two nodes](bugs/peer-replies-exceed-the-memory-limit.md) in different zones, and writes fell up to 326 s behind |
| From 4 to 16.6 minutes | 48% of 2.4 million queries missed. None of 13.7 million strict points was wrong |

**Ten fleets do not hold, so neither a zone's loss at that load nor a billion series was tried.** Updates of lookaheads were 3% of the CPU instead of 13%, but the workload and the state differ, so that is no measured gain. Collection was 14% in the relapse.

**Power loss.** With `faultcheck drive --seed 8204`, one zone lost its power for 25 s, and then all 20 machines for 3 s. There was no violation among 1.17 million acknowledged samples.

The two runs took 196 core-hours.

## What to try next

1. Bound the memory of replies, and find the cause of the relapse. Shed levels move summaries, and each move is another first scan.
2. Give first scans a fixed share of the workers in an overload, and scan a metric once for all of its windows and owners.
3. Spread a metric's summaries over owners by counted load.
4. Keep one summary for each window, and derive the coarser groupings and steps from it.
