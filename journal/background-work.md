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
| A short sleep between turns | Not built: an idle poller rounds it up to a millisecond |
| **Wait in the poller for a pipe that is already readable** | Chosen: `syncutil.Yield` |

`BenchmarkRoundTripBesideLoops`, three processors and three loops, two runs on a shared machine:

| Yield | p99 of a TCP echo, ms | Cores left to the loops |
|---|---|---|
| `runtime.Gosched` | 24, 27 | 2.9, 3.0 |
| `syncutil.Yield` | 2.0, 2.0 | 2.9, 3.0 |

A yield takes 2.2 µs. The workers use it, and so do merges, commits, the encoding of tables, the graph's advances, and the search for gaps,
whose units had been whole requests.

In goroutine dumps of a full-size cold start, 40 of 63 workers were waiting for their next turn: a loop that yields each millisecond gets
little beside goroutines that run for 10 ms. A turn therefore lasts half as long as the wait before it. A factor of 1 would let
loops that only compete with each other lengthen their turns for good.

## What remains

A processor that finds a yielded loop in the poller steals no work. So a request can still wait 10 ms in the queue of a processor
that runs a goroutine without yields, such as a checkpoint or the storing of recorded points.
