# Tiles: one operation for rebuilds, warm-up, backfill and repair

The earlier design scanned a new panel's range up to three times: to answer it, to probe its size, and to warm it. A central planner placed summaries from measured times, and nine admission classes kept these scans apart. [Its measurements](central-planner-measurements.md) are kept. Now a read computes its missing tiles on the summary's owner, the tiles stay, and each owner plans for itself from counted work.

Unless stated, a figure is from one run of 3 nodes on 4 cores of a shared machine, at a load average of 15 to 100. Full size means 30 million series and 4,000 panels on 3 machines of 8 cores.

## Who owns a summary

Hashing the metric name puts all summaries that can share a scan on one node. In one run, that node held 91% of all tiles. Hashing the window function too (3a5fb65) spread them, but three owners then scanned each metric at a cold start. Scans cost far more than merges, so the metric won (032e6ff). Summaries of single series are the exception: their cells cost more than their scan, and one Kubernetes owner planned 7.9 of 11 GB.

## How reads share scans

| Design | Commit | 6,000 hosts, 4,000 panels | Full size |
|---|---|---|---|
| Batches on a timer; cached tiles catch up by metric | 89607bb | Collapsed at 8,000 hosts. Listing late changes took 24% of the CPU | |
| Concurrent scans per metric; corrections of cached tiles join the advance | 34d1066 | No misses, first reads up to 28 s, settled after 50 s (65 minutes of history) | Many misses. Background fills were refused and retried 25,000 times in 30 s, and hedges duplicated operator caches |
| One scan per cost tier, with all waiting reads of its metric | 032e6ff | No misses, first reads up to 14 s, settled after 20 s (40 minutes of history) | See below |

The last design has no timer: an idle tier starts at once, and batches grow with the load.

## Overload

20 distinct fleet-wide queries per second ran beside 1,000 panels, on 3,000 hosts.

| Design | Expensive queries answered / refused / timed out | Panels missed |
|---|---|---|
| Unbounded batches | 37 / 723 / 1,640 | 1 |
| Batches of at most 6 s and 256 MiB | 146 / 1,193 / 761 | 87 |
| Statistics are not evicted; a third as many queries | 227 / 138 / 335 | 45 |
| Waiting reads join the sets of a running batch; a third as many queries | 137 / 318 / 245 | 0 |

Both kinds of misses came from a full memory budget, through rebuilds that no batch bounded. The budget had evicted the statistics, so every scan looked free. And a read that had not fit a batch later found the batch's tiles, which had passed its epoch. The predicted wait is still too low: a third of the expensive queries time out instead of being refused.

## Cold start at full size

The goal was no misses, and service levels within 30 s. **It was not met.** The machines of these runs differ in speed by a factor of 2 to 3, and their histories in length.

| Commit | Workload | Misses | Settled after |
|---|---|---|---|
| da79500, the central planner | Moraine | 731 to 1,993 | 70 s |
| 1153e39 | Moraine | About 200 | 80 s |
| 88a4a2d | Moraine | About 1,000 | 130 s |
| 4148b2d | Moraine | About 300 | 70 s |
| 4148b2d | Real clients | About 1,900 | 3.5 minutes |
| With the first six changes below | Moraine | About 590 | 70 s |
| The same | Real clients | About 300 | 100 s |
| 1e6f0b0 | Real clients | About 3,400 | 130 s |
| fbf5167 | Kubernetes, half the size, high churn | Not counted | 60 s |
| 4148b2d | Kubernetes, a quarter of the size | 0 | 60 s |
| df57229 | Kubernetes | 65% | Not within 2.5 minutes |
| With all changes below | Kubernetes | 45% after 2 minutes | Not within that run's first 130 s |

The two latest real-client runs differ tenfold. In the worse one, the nodes' queues refused alert queries from the fifth second; why is not established.

Moraine needs about 360 counted CPU-seconds of scans, which take twice that on the loaded nodes. Each other cause was a feedback loop that small runs did not show:

| Cause | Change |
|---|---|
| A read that timed out at its owner became a demand of its coordinator, so all nodes computed the same tiles | It only fails |
| The planner's own fills competed with reads, and were half of all fill cost | They wait for the end of an overload |
| Small rebuilds shared one fan-out per epoch, one at a time. Once a batch took longer than an epoch, they never caught up | A rebuild waits 2 ms per node, and then runs alone |
| A scan of 0.3 s waited 22 s behind smaller jobs in the nodes' queues, and blocked its tier | Short scans are reserved work |
| Sets that were behind advanced without cached bindings, so more slowly than the clock. 512 of them took over 4 cores | Large live sets catch up with the caches |
| Hedges won against two busy nodes, which moved half of all scans to the third | No hedges under overload |
| A slow set advanced to the epoch of its oldest reader, who timed out meanwhile | It skips to the published epoch |

A wrong guess: Kubernetes workers got a quarter of the cores, which looked like page faults. The machines showed 1% of I/O wait. The workers have a low priority, and reads of tiles and their garbage took the CPU. Large replies also saturated the connections, until they were compressed (fbf5167).

## A dead or returning owner

At first tiles had one copy. At full size, killing the busiest owner gave 50 s of latencies of 15 to 30 s, with misses, and its return did so again. The central planner's second owners had had no miss.

One pull now covers a start, a join, a drain and a death: a node copies the live sets that it would own without their present owner. Unlike a second owner, a copy does not advance, so it costs no pane closes. With 2,000 hosts, 2,000 panels and 3 replicas, no query missed or was wrong:

| Event | Worst fleet p99 of a 5 s interval |
|---|---|
| The busiest owner is killed before its successors' first copy | 2.2 s |
| It is killed after that copy | 0.8 s |
| It returns after 35 s | 0.2 s |

## Steady state

| Workload, 3,000 hosts and 2,000 panels | Cores | Anonymous memory | Plan above its lower bound | Wrong answers |
|---|---|---|---|---|
| Real clients, da79500 | 0.51 | 1.65 GiB | | 0 |
| Real clients, 89607bb | 0.57 | 1.36 GiB | 2.3% | 0 |
| Kubernetes | 1.09 | | 4.3% | 0 |

With real clients, the plan had 1,064 flips for 852 summaries, counting each first placement. When half of the senders paused for 90 s, they caught up in 5.3 s, without a miss or a wrong answer. With `--summary-memory 12MiB`, which left the tiles of 2,000 Moraine panels a sixth of what they need, no query missed, the plan was 0.9% above its bound, and the cluster used 1.6 cores at a p99 of 0.9 s. 36,000 distinct queries used 189 MiB of a budget of 256 MiB.

Counted upkeep is 2 to 5 times the prediction, which omits corrections.

## Layout

- Tiles of 8 panes lost to tiles of 32: a read of 600 groups in `BenchmarkHistory` took 6.2 ms against 1.6 ms.
- With 300,000 groups, sorting labels dominated each read. With the previous result's order as a hint, `Finalize` fell from 899 to 270 ms. A radix sort was as fast without a cache, and replaced it. Reading rows in memory order took `ReadPane` from 113 to 14 ms.

## A pane counted twice

The fault checker found one step of a sum doubled after all nodes were killed. A recomputation that spanned a gap
between held panes also wrote the cells of the gap. Loading a pane merged into its cells, and cleared them first only if
the tile had dropped a pane. A unit test of that sequence merges cells twice; the model test had never combined a gap
with a recomputation.

A load now always clears. Appending a pane of 3,600 groups takes 540 to 590 µs instead of 290 to 300 (three runs each).
