# Three workloads at full size, after tiles

Three machines of 8 cores and 32 GiB, with round trips of 4 ms. Each figure is one run, and machines differed in
speed by up to three times, so only large differences count. docs/performance.md has the current figures; the
[last section](#which-commit-each-current-figure-is-from) names their commits.

## Against the first release

Real clients, from the same generator:

| | `da79500` | With tiles |
|---|---|---|
| Cores | 15.6 | 6 to 9 |
| Repeated p99 of host, service and fleet panels, ms | 110, 115, 387 | 25 to 100 |
| Rule queries, p99 | 18.6 s | 90 to 300 ms |
| Misses of the cold start | 8,694 | 300 to 3,400 |

Moraine, which the first release was tuned to, did not get cheaper. A quarter of the real-client fleet also
misses 25 ms on such machines (p99 33 to 58 ms at 3 cores), so no load that holds the goals was found.

## Replies filled the memory

On Kubernetes one node held 6 GB of replies that waited for a connection of 50 MB/s, many of them for callers that
had left. Pane closes waited behind them.

`fbf5167` compresses large frames with S2, sends the shortest first, and drops the replies of canceled calls. At half
size with high churn, 3% of the queries had missed indefinitely; afterwards none did once the cold start ended. A change to joins landed
in the same build, so neither gain is known by itself.

## Kubernetes does not converge

| Series; panels | Result |
|---|---|
| A quarter; a quarter | 2.5 cores, no miss |
| Half; half | 4.3 to 6.7 cores |
| All; a quarter | The misses end after 2 minutes, at 13 to 14 cores |
| All; all | 66% missed over 472 s, at 16.4 cores, with 74 GiB of anonymous memory |
| The same with the changes to replies and rules, on other machines | 39% missed over 260 s, at 17.1 cores; the write p99 fell from 21 to 4 s |

Pane closes and rules take three quarters of the workers. Each advance sends the labels of every group again, and a
node allocates 1 GB/s.

Wrong guess: that thousands of waiting cold queries caused the collapse, by their memory and their fan-outs. `e5450e8`
limited them at the HTTP handler. After 8 minutes, 65 to 90% still missed, so the next commit removed it.

Not built: group numbers that persist between a partition and an owner, so that an advance carries only cells; and
joins inside the partitions, so that per-pod rows never travel.

## Rules that never catch up

At ten times Moraine, 22% of the queries still missed 5 minutes after the cold start, where the first release missed
1% but skipped rule steps. Reserved work took 92% of the workers' time, and alert rules were 45% of its counted cost
since the start. They completed under half of the steps that were due.

1. A batch that took over 20 s shrank to one step. But rules more than 3 minutes behind get no lookahead, so one step
   scans as much as eight. A slow cluster thus made the catch-up eight times as expensive.
2. The same slowness split the batch into four, each with its own scan.
3. A rule with too many alerts is counted at every step, yet each count was marked as one-off and bound its labels again.

Now a batch shrinks only after a timeout, a catch-up is not split, and repeated counts use the caches.

| One run each, on different machines; 6 minutes after the cold start | Before | After |
|---|---|---|
| Rule steps in about 17 s, of about 9,000 due | 3,872 | 10,570 |
| Counted cost of row counts since the start, s | 4,075 | 1,637 |
| Of corrections | 3,801 | 10,180 |
| Missed queries | 22% | 34% |

**The rules now keep up, and the panels did not gain.** The change stays, because late alerts are worse than missed panels.

## What was left at ten times

- Advances take about 10 s, as long as the coordinator waits for them, so reads get epochs that their tiles have not
  reached. In a third run, 16,840 reads were waiting for that, 5,240 of them on one owner, and 9,329 more for those reads. A
  set visits every epoch that a read waits for, oldest first, so it stays behind. Next: serve a read at the newest epoch that
  its owners have reached, where the freshness promise allows it.
- Listing and naming late changes took 11% of all CPU, and their cache of 128 MiB was full on nearly every node. The likely source is
  the rules' own state series, which are written behind the watermark. Next: list late changes per metric.
- The caches of compiled expressions and descriptors were full too; compiling took 3%.

## Kubernetes converges

Wrong guess: that pane closes and rules were the cost. In a profile of the collapse, scans had 18% of the CPU. The rest
read whole-range matrices for queries that then timed out, copied labels, and collected that garbage: 160 GB in 30 s.

Each build has many changes, and only the first four ran on the same machines.

| Commit | Main changes | Misses end after | Then |
|---|---|---|---|
| `b936e8a` | | Never: nearly all queries missed after 12 minutes | |
| `50afbc2` | [Group numbers](group-numbers.md), [packed tiles](packed-tiles.md), [slow advances](slow-advances.md) | 3 to 6% missed after 2.5 minutes | |
| `7e01c7d` | Queries share each source's read; [prefetching](prefetching.md) | 190 s | 7.7 cores, 46 GiB |
| `35597e6` | Trimmed labels in joins; [overlapping scans](scan-admission.md) | 120 s | 6.9 cores, 41 GiB |
| `818ad09` | | 220 s | 8 cores, 42 GiB |

For comparison, the figures of `b9328c4`, with round trips of 4 ms:

| | Moraine | Real clients | Kubernetes, half | High churn, half |
|---|---|---|---|---|
| Cores | 6.5 | 7.4 | 5.8 | 7.9 |
| Peak anonymous bytes per series copy | 371 | 441 | 829 | 1,214 |
| Repeated p99, ms | 27, 52, 51 | 37, 73, 53 | 73, 87, 102 | 278, 301, 467 |
| Misses of the cold start | 538 | 1,285 | 14 | 782 |

## High churn does not

At full size on `818ad09`, a third to a half of the queries missed for 6 minutes. Then writes fell behind, by 3 minutes in the
next 4. One node had 25 GiB of anonymous memory, which is within `--memory-limit`, and 6 GiB of page cache for 20 GB of
files. It read 1.5 GB/s from disk and spent half of its CPU in the kernel. These disks read ahead 8 MiB at each page fault.

With `--memory-limit 23GiB`, the write backlog stayed under 4 s, but 45% still missed after 2 minutes. That run ended there,
because the disks were nearly full, so it does not show that the limit prevents the collapse.

Next: charge the mapped index and the recent blocks to the memory budget, so that caches give way to them, and advise random
access for the index.

## Ten times Moraine nearly converges

| Commit | Missed, 5 minutes after the cold start | Finding |
|---|---|---|
| `7e01c7d` | 3%, after 4 minutes | 7,949 of 8,000 rules were waiting. A leadership transfer had counted as an outage |
| `818ad09` | 30% | Heavy sets caught up without priority, behind one slow node. Another node had deadlocked |
| `3dcc214` | 0.02% | 192 cores. Epochs take 10 s, so the watermark was up to 36 s old |
| `747da09` | 0.6%, after 6 minutes | Other machines; the difference is not traced |

The deadlock was a lock-order inversion in the transport: the monitor locked a connection under the transport's mutex, and a
connection looked up a handler under its own. It needs a call within microseconds of a tick, so three nodes had never shown it. It
was older than these runs. A test that ticks without pause hangs at once on the old code. A static analysis, and a build that
recorded the order of 104 of the 106 mutex classes under load, found no other cycle. Neither sees channels or semaphores.

Ten times the load takes over thirty times the cores. Two causes are measured: writes make 100,000 calls a second, and counted work
takes over three times its price in worker time. Also, with so little history, many rules fire for every host.

## Which commit each current figure is from

| Figures | Commit |
|---|---|
| Three machines, steady and with a node killed; stalled and paused producers; all nodes restarted on Moraine; ten times Moraine; growth; query shapes | `747da09` |
| High churn; real clients against the peer | `a1dc38b` |
| Replaced dashboards, overload, late burst, flips | `031a759` |
| Moraine and Kubernetes against the peer | `3dcc214` |
| All nodes restarted with real clients | A few commits before `a1dc38b`, with its change |
| Memory under a cgroup limit | `818ad09` |
| 996 machines; 260 machines | `46c8f5a`; `35597e6` |
| Empty disk, Prometheus | Before `b936e8a` |
