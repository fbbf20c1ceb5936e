# Tiles: one operation for rebuilds, warm-up, backfill and repair

The earlier design scanned a new panel's range up to three times: to answer it, to probe its size, and to warm it. A central planner placed summaries from measured times, and nine admission classes kept these scans apart. [Its measurements](central-planner-measurements.md) are kept. Now a read computes its missing tiles on the summary's owner, the tiles stay, and each owner plans for itself from counted work.

Unless stated, a figure is from one run of 3 nodes on 4 cores of a shared machine, at a load average of 15 to 100. Full size means 30 million series and 4,000 panels on 3 machines of 8 cores.

## Who owns a summary

Hashing the metric name puts all summaries that can share a scan on one node. In one run, that node held 91% of all tiles. Hashing the window function too (3a5fb65) spread them, but three owners then scanned each metric at a cold start. Scans cost far more than merges, so the metric won (032e6ff).

## How reads share scans

| Design | Commit | 6,000 hosts, 4,000 panels | Full size |
|---|---|---|---|
| Batches on a timer; cached tiles catch up by metric | 89607bb | Collapsed at 8,000 hosts. Listing late changes took 24% of the CPU | |
| Concurrent scans per metric; corrections of cached tiles join the advance | 34d1066 | No misses, first reads up to 28 s, settled after 50 s (65 minutes of history) | Many misses. Background fills were refused and retried 25,000 times in 30 s, and hedges duplicated operator caches |
| One scan per cost tier, with all waiting reads of its metric | 032e6ff | No misses, first reads up to 14 s, settled after 20 s (40 minutes of history) | See below |

The last design has no timer: an idle tier starts at once, and batches grow with the load. Unbounded batches then failed under an overload of distinct expensive queries: 37 were answered, 723 refused and 1,640 timed out, with 6.8 GiB in use. A batch now takes at most 6 s of work and 256 MiB of tables.

## Cold start at full size

The goal was no misses, and service levels within 30 s.

| Commit | Workload | Misses | Settled after |
|---|---|---|---|
| da79500, the central planner | Moraine | 731 to 1,993 | 70 s |
| 1153e39 | Moraine | About 200 | 80 s |
| 88a4a2d, 50 minutes of history | Moraine | About 1,000 | 130 s |
| Up to 1153e39 | Real clients | Many | 3 to 7 minutes |
| Up to 1153e39 | Kubernetes | Many | Did not settle |

Three causes appeared only at that size:

- A read that timed out at its owner became a demand of its coordinator, so all nodes computed the same tiles.
- The planner's background fills competed with reads. On the shared machine they were half of all fill cost.
- Alerts shared one summary of all series, and each then read every row. The planner now assumes that a threshold passes 2% of the rows.

## Steady state

| Workload, 3,000 hosts and 2,000 panels | Cores | Anonymous memory | Plan above its lower bound | Wrong answers |
|---|---|---|---|---|
| Real clients, da79500 | 0.51 | 1.65 GiB | | 0 |
| Real clients, 89607bb | 0.57 | 1.36 GiB | 2.3% | 0 |
| Kubernetes | 1.09 | | 4.3% | 0 |

With real clients, the plan had 1,064 flips for 852 summaries, counting each first placement. When half of the senders paused for 90 s, they caught up in 5.3 s, without a miss or a wrong answer. 36,000 distinct queries used 189 MiB of a budget of 256 MiB.

Counted upkeep is 2 to 5 times the prediction, which omits corrections.

## Layout

- Tiles of 8 panes lost to tiles of 32: a read of 600 groups in `BenchmarkHistory` took 6.2 ms against 1.6 ms.
- With 300,000 groups, sorting labels dominated each read. With the previous result's order as a hint, `Finalize` fell from 899 to 270 ms. Reading rows in memory order took `ReadPane` from 113 to 14 ms.
