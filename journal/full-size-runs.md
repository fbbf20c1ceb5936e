# Three workloads at full size, after tiles

Three machines of 8 cores and 32 GiB, with round trips of 4 ms. Each figure is one run, and machines differed in
speed by up to three times, so only large differences count. docs/performance.md has the final figures. Its
30-minute runs and events used `b9328c4`, which still had the [huge-page advice](huge-pages.md).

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

## What is left at ten times

- Advances take about 10 s, as long as the coordinator waits for them, so reads get epochs that their tiles have not
  reached. In a third run, 16,840 reads were waiting for that, 5,240 of them on one owner, and 9,329 more for those reads. A
  set visits every epoch that a read waits for, oldest first, so it stays behind. Next: serve a read at the newest epoch that
  its owners have reached, where the freshness promise allows it.
- Listing and naming late changes took 11% of all CPU, and their cache of 128 MiB was full on nearly every node. The likely source is
  the rules' own state series, which are written behind the watermark. Next: list late changes per metric.
- The caches of compiled expressions and descriptors were full too; compiling took 3%.
