# Background work and the network poller

## Problem

On Kubernetes at full size with `GOMAXPROCS=8`, release 3be9870 had a repeated p99 of 60 to 140 ms in each 10 s with a pane close, and
of 6 to 39 ms in the others. Writes followed the same pattern. An execution trace of one node showed all 8 processors busy for 2 s:
seven workers, the collector's two, and merges, rules and saves. Goroutines were runnable for up to 48 ms. Mark assists took 6 ms in 16 s,
and no mutex on the path of a query had over 0.25 s of waits.

A node that may choose its processors [has spare ones](tail-latency.md). Otherwise the workers called `runtime.Gosched` each millisecond.
That leaves them runnable, and a processor polls the network only when it finds nothing runnable. So each hop of a query waited for the
runtime's monitor, which polls every 10 ms.

## Options

| Option | Outcome |
|---|---|
| Add spare processors in spite of `GOMAXPROCS` | Rejected: the node would use more cores than its operator allows |
| Fewer workers | Not built: the collector and the merges take the freed processors, and each pane close takes longer |
| A short sleep after every turn | Not built: an idle poller rounds it up to a millisecond |
| Wait in the poller for a pipe that is already readable | "Poll the network between the turns of background work". Not enough: see below |
| **That, and then a sleep if goroutines are queued** | Chosen: `syncutil.Yield` |

With only yielding loops, the pipe took the p99 of an echo from 24 and 27 ms to 2.0. **Wrong guess:** that this was all. A processor that finds a yielded
loop in the poller steals no work, so a request still waited in the queue of a processor that ran a goroutine without yields. `BenchmarkRoundTripBesideLoops`
has two such goroutines. Four processors of a shared machine, ranges of three runs:

| Yield | p99 of two TCP echoes, ms | Cores left to the background |
|---|---|---|
| `runtime.Gosched` | 60 to 61 | 3.9 |
| The pipe | 15 to 17 | 3.7 |
| And a sleep of 3 µs | 6.0 to 6.2 | 3.7 to 3.8 |
| 10 µs | 4.2 to 5.2 | 3.6 |
| **30 µs** | 3.2 to 3.6 | 3.5 to 3.6 |
| 100 µs | 2.0 to 2.2 | 3.4 |

The pipe takes 2.2 µs, and is skipped while a processor is idle. The workers yield, and so do merges, commits, the encoding of tables, the graph's advances, and the search for gaps,
whose units had been whole requests.

In goroutine dumps of a full-size cold start, 40 of 63 workers were waiting for their next turn: a loop that yields each millisecond gets
little beside goroutines that run for 10 ms. A turn therefore lasts half as long as the wait before it. A factor of 1 would let
loops that only compete with each other lengthen their turns for good.

## In a cluster

The runs of [the cold start](cold-start-order.md) then measured 30 s. Their nine processors share four cores, so the kernel delays requests too, and the
machine's load average was 100 to 550. The new build also has other changes.

| Build | Repeated p99, ms: host, service, fleet | Cores |
|---|---|---|
| 3be9870 | 38, 104, 71 (60 s, load average 40); 121, 109, 112; 44, 35, 37 | 1.33; 1.48; 1.20 |
| With these changes | 51, 41, 22; 34, 33, 28 | 1.22; 1.13 |

The goal of 10 ms is not shown. The one full-size run had only the pipe and shared its machine with a load average of 80; its p99 was 146 to 160 ms.
