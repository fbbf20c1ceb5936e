# Handover at full size

## Problem

Handover had only been run with a twentieth of the fleet. A full-size profile of release bbeab1f showed that it could not
finish there: one node's periodic save of its tails took 26 s on one core, and a stopping node has 20 s for the save, the copy,
the load and about 1,500 queries, which its successors repeated one at a time.

Of 624 CPU-seconds in the first 45 s of that cold start, 37 were saves, 22 of them zstd. Two nodes had 2.9 GB of tiles after 3 minutes.

## Changes

| Change | Why |
|---|---|
| Tails are compressed with S2, in blocks of 256 KiB | Rates hardly compress, and a tail is replaced within minutes. One large block would be assembly that the collector cannot preempt |
| A stop saves, and a successor imports, on half of the cores | Imports of one family stay in sequence, since they would wait for each other's nodes |
| Settled cells are not stored if their scan counts under 16 ns per byte of them | The saves took about 11 ns per stored byte, before the copy and the load. A cell of one pod has one or two samples |
| A panel with one request moves too, and a slow adoption is followed by a second | 7% of the panels are new each minute, which is enough to set a p99 |
| Imported panels count as repeats | A restarted node expected no new panel to repeat until 128 had, so it prefetched none of their second requests |
| The check of a recorded name runs on its home node | Each node had its own answer, which no handover moved |
| The time of the last import or deletion is a replicated document | A node that started presumed it recent. The load generator has neither, so only a test shows this |

## Results

Release bbeab1f at full size, one run each: a rolling restart missed nothing, but its first two stops took 30 s, and the p99 was 6.3 s when the first
ended. A killed node that returned gave a p99 of 6.7 s as it became ready. The changes above were made before these runs, and were not timed one by one.

With 3,000 hosts, and the generator on the same four cores of a machine with a load average of 50 to 90, the worst repeated p99 of any 10 s was:

| Event | Panels | Worst p99, ms |
|---|---|---|
| Rolling restart, release bbeab1f | 200 | 68 |
| Rolling restart, with all changes | 200 | 107 |
| Rolling restart, without the imported repeats | 1,000 | 160 |
| Kill, from 10 s on; the return; later | 1,000 | 19; 101; 123 |
| Restart of all nodes, in the three spans after they were ready | 1,000 | 511; 99; 44 |

**These runs show no gain, and cannot:** spans without an event reached 93 and 123 ms. Most slow requests waited for the epoch read or the
forwarded call, while a starting node took the shared cores. In a build that logged each imported query without a valid stored answer, a rolling restart logged none.

**Wrong guess:** that a standby's answers are up to a minute older than the live tails, so that it must scan the panes between. The log of the kill had no such scan.
