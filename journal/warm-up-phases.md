# From no summaries to the service levels

## Problem

Panels timed out for minutes after a cold start ([cold-start.md](cold-start.md)), and never stopped at
ten times the size ([ten-times-moraine.md](ten-times-moraine.md)).

**The slice** is three nodes with one evaluation worker each and the load generators on 4 cores: 8,500
hosts, one copy, 70 to 110 minutes of history, 4,000 panels and 800 rules. That is full Moraine's
hosts per worker. It has all of its reads too, so cheap rebuilds weigh seven times more. Other jobs
kept the machine's load average near 70, and equal work took up to 1.8 times the CPU time.

## Result

Commit 3bc5fac and "Let cheap rebuilds and instant queries switch to a warm summary" ran alternately on
one data directory. The new build also has a [stabler planner](stable-plans.md) and faster scans, so
the table is not the gain of this page alone. No checked answer was wrong.

| Start | Build | Last missed query, s | Missed queries | CPU-s at warm-up priority | Peak anonymous GB |
|---|---|---|---|---|---|
| No plan and no stored sizes | Old | 150, 130, 140 | 9,637; 9,968; 11,076 | 268, 253, 272 | 9.0, 10.4, 10.9 |
| | New | 50, 80, 50 | 459; 2,296; 360 | 68, 115, 75 | 3.6, 4.1, 3.9 |
| All nodes restart | Old | 100, 70, 110 | 5,374; 4,085; 5,915 | 190, 131, 204 | 7.5, 6.4, 8.9 |
| | New | 40, 65, 60 | 20; 1,341; 867 | 58, 107, 89 | 4.1, 4.2, 4.1 |

Two of the new runs, of 80 and 65 s, still missed 5 and 12 queries in their last interval.

The plan has about 9.7 billion series-steps. At the 2.2 ns of a large batch, the floor is 21 CPU-s, or
7 s on three workers. The best restart took 58 CPU-s: 37 loaded the plan, and 21 went to sizing, which
builds the bindings of pane closes, to catch-ups and to probes. The loads miss the floor partly
because each owner and each pane width scans a metric again.

On full Moraine, an intermediate build had everything warm 85 s after a restart of all nodes (one run).

## Changes

| Cause | Change | Measured |
|---|---|---|
| A table that outgrew its 1/24 of a batch was scanned again in a batch of four, then alone, then in quarters | One pane is evaluated first, and batches are packed by predicted bytes | 0.05 of 167 CPU-s were discarded. Sizing took 29 |
| A summary of 8 hours served nothing until all of it was loaded, with or without samples | The newest 272 panes come first, and panes before the oldest sample are skipped | Unit tests count the calls. The slice has too little history to show the first part |
| Probes, catch-ups and small summaries queued behind batches of 20 s | A class and owner slots for short calls | Not by itself |
| A rebuild's cost was known only if it ended, so fleet-wide ones took every slot and timed out | The cost is predicted from four local indexes, and two expensive ones run in the cluster | Not by itself |
| A second owner repeated the scan, and cells over 64 MB were never copied | It waits for the first, and copies the newest panes that fit | Unit test |
| An owner held the replies of all nodes at once | Relays above 20 nodes, and a limit on replies in flight | Unit test only |
| Each rebuild outranks warm-ups for 25 ms, which left them a fifth of the workers | A class that is full during warm-ups loses that priority | Restart: 954 missed against 2,007 without it (one run each) |
| Cheap rebuilds that had queued ran although their summaries were warm by then | Every waiting query checks once a second, instant ones too | Restart: 20 and 1,341 missed against 1,501 and 3,543 |
| Owners dropped the panes behind the retention cutoff even if no sample was that old | Only a cutoff that hides a sample drops panes | Unit test. Before it, full Moraine with `--retention 90m` rebuilt parts of 39 reads a second |

## Decisions

- **Backfill in place.** A second history that replaces the first needs no new invariant, but doubles
  the memory. Instead an advance asks for the corrections of unloaded panes too, and one that touches
  them discards the chunk. Clients cannot write that far back, because the first load always covers
  the lateness window.
- **No token for expensive rebuilds.** A slot per node cannot limit them: 40 nodes admit 80, and each
  starts just before its timeout. Since each of them reads every node, the local count is the
  cluster's. Random polling keeps nodes from starting at once.
- **No cells on disk.** They would help only after a clean shutdown. Not built.

## Wrong guesses

- **Cheap reads can share the slots of one-host reads.** That held while only measured ones did. With
  predicted ones, host panels timed out for 40 s. They now have their own class.
- **The first baseline was fair.** It missed 12,427 queries, but ran with `--retention 2h`, which made
  long panels rebuild their oldest steps at every read. With stored sizes and no such retention, the
  old build missed 2,452 from an empty plan. The table above has neither difference.

## What is left

- With three copies and 5,000 hosts, a killed node cost no query, in two runs of intermediate builds.
  Lost panels took up to 25 and 11 s, and the fleet class was back in its earlier range after about
  45 and 35 s. That range was above 100 ms, because of the short retention, so the runs cannot show the
  30 s target. No query was missed when the node returned.
- The slice says nothing about 40 nodes, where tables outweigh scans.
