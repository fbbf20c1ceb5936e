# Tail latency during pane closes

## Problem

At full size, repeated queries of every class had a p99 of 60 to 150 ms, one-host panels included,
although those cost under a millisecond of CPU. Write acknowledgements were slow in the same
intervals. So the cause was not in the queries. A pane close and the rules keep seven of eight
processors busy for seconds, and ingest takes the eighth. Go polls the network from idle processors,
and otherwise every 10 ms; a query crosses the network up to four times (client, epoch read,
ReadIndex, owner).

## Options

Half of Moraine (30,000 hosts, 2,000 panels, 400 rules, 5 minutes of history), on four separate
clusters of three 8-core machines at the same time, 2 minutes each. One run per option, and the
machines differ, so differences under about 5 ms mean nothing. Latencies are milliseconds.

| Processors | Workers | p99: host, service, fleet | Slowest query | Write p99 | Cores |
|---|---|---|---|---|---|
| 8 | 7 | 34.8, 30.6, 32.8 | 94 | 62 | 3.28 |
| 14 | 7 | 27.1, 32.5, 26.1 | 56 | 56 | 3.41 |
| 14 | 5 | 30.0, 28.0, 36.6 | 840 | 57 | 3.65 |
| 8 | 5 | 29.7, 30.6, 32.5 | 67 | 59 | 3.08 |

The second row was chosen: it is no worse anywhere, and unlike fewer workers it does not lengthen
the pane close. This size was too small to separate the options well. The median of a one-host panel
is 10 to 13 ms in all four, on a network with round trips of 3 ms.

## At full size

Two runs on different machines, and the second has other changes too, so this is evidence and not an
isolated gain. The median p99 of 10 s intervals fell from 99, 105 and 108 ms (host, service, fleet) to
42, 45 and 51 ms, and that of writes from 121 to 74 ms. The goal of 25 ms was still missed.

The checker reported 84 wrong answers in the second run. The generators of an aborted attempt had
still been retrying when the new servers started, and had written one scrape of 22,154 hosts, 24
minutes before the history that the checker knew. A raw query showed that scrape, and each of the 20
examples in the reports read it. The other 64 are not listed, so they could not be examined. The run
was not repeated.

## One round trip

A query waited for the epoch read in flight, then for its own, which was a call to the coordinator and
a `ReadIndex` there, and only then called the owner.

| Option | Round trips inside the cluster | Outcome |
|---|---|---|
| A lease, or a cached epoch | 1 | Rejected: P2 would depend on clocks |
| Confirm the epoch on the owner | 2 unless the owner is the coordinator | Not built |
| `ReadIndex` from the follower | 2 | Not built |
| **Ask the coordinator and the voters at once, and evaluate meanwhile** | 1 | Chosen |

The quorum check of a `ReadIndex` proves only that no later term had committed when the read began.
The reader can collect that proof itself. With three voters a follower needs one call, since it and
the coordinator are a majority. No commit index is involved, because every epoch that was ever
served came from a coordinator's applied state. The handlers read an atomic status, so they also
avoid the mutex that all Raft groups share.

The Raft simulator runs these reads under its faults. It found no stale confirmation among 211,794 in
3,000 histories; without the majority, 6 of 200 histories fail. Over loopback on a quiet machine, in three
alternating runs, a read on a follower fell from 0.28 to 0.35 ms to 0.07 to 0.08 ms, and on the
coordinator from 0.17 to 0.18 ms to 0.12 to 0.13 ms. On three machines, 23 of over 20,000 evaluations
on one node had guessed the wrong epoch, and no read there needed the `ReadIndex`.

## The priority of the workers

Three 8-core machines with round trips of 1.5 to 2 ms, and two 4-core generators: 60,000 hosts of 250
series, 4,000 panels, 800 rules and over an hour of history. That is half of Moraine's samples. The policy of
the running workers' threads changed every minute, three times each. Milliseconds, for host, service and
fleet panels:

| Policy | p99 inside the server | Median p99 of 10 s at generator 1 | At generator 2 | Worst 10 s |
|---|---|---|---|---|
| Normal | 11.3, 13.4, 14.9 | 21.0, 20.8, 24.8 | 18.2, 16.5, 22.4 | 116 |
| **Nice 10, with a 10 ms slice** | 11.6, 11.4, 14.3 | 19.9, 20.8, 25.6 | 18.2, 16.2, 20.1 | 89 |
| `SCHED_IDLE` | 8.1, 10.3, 11.5 | 17.2, 19.9, 22.7 | 12.7, 15.6, 19.2 | 36 |

Wrong guess: I expected the pane close to be the main cause that remained. At this load, nice 10 cannot
be told from the normal priority. `SCHED_IDLE` gains about 3 ms, probably because the kernel then treats
a worker's core as idle when it places a waking thread. I still did not take it. Its weight is 3 against
1,024, the collector's pauses wait for every worker, and an unprivileged thread cannot leave the class.
So a busy process in the same scheduling group could stop the node for about a second, by calculation,
which is close to the election timeout. At nice 10 that is 26 ms.

On one core the gain is clear. A one-host query beside a loop of rebuilds, three alternating runs on a
shared machine:

| One core | p50 | p99 | CPU per query with no rebuilds |
|---|---|---|---|
| One processor; the worker yields every millisecond | 6.6 to 7.6 | 16.8 to 18.2 | 0.54 to 0.81 |
| **Three processors; the worker at nice 10** | 0.9 to 1.0 | 8.0 to 9.5 | 0.92 to 1.03 |

The first guard against starvation compared a worker's CPU time with its elapsed time. That also counts
waits for locks, and one full-size node ran mostly at the normal priority. The guard now reads the
thread's run-queue time.

## What remains

Per-query timers and execution traces on the same machines:

- The slowest fleet panels [missed the answer cache](answer-cache.md#refreshes-that-still-missed).
  Before that fix, the median p99 of 10 s was 17, 21 to 22 and 28 ms.
- A query takes about 3 ms inside the server at the median, and 7 to 11 ms at the generator. The
  generators lost 6 to 10% of their cores to other virtual machines.
- The collector marks for 50 to 230 ms every 6 s, on every core. Few queries exceed 22 ms in that time,
  but the workers nearly stop.
- Every few minutes a node is silent for 60 to 100 ms, which delays all queries if it is the
  coordinator. I suspected large fsyncs. With the servers stopped, a UDP echo had single delays of 24
  to 49 ms beside a writer, but for only one or two of about a dozen writes, and with 1 MiB fsyncs too. The cause is not known.
- About one query in 10,000 is a small rebuild that alone takes 40 to 155 ms, perhaps for a page of a block.

The shared development machine, at a load average of 40 to 70 and without `netem`, showed CPU costs
but no scheduling effect under 10 ms.

## Stalls of 100 to 200 ms

With real clients at full size, host panels, rule queries and writes were slow together in one of ten intervals.

Wrong guesses: a paused machine, and the network. A real-time process that slept 2 ms saw no gap over 25 ms in 100 s, and
UDP echoes between all four machines stayed under 40 ms during a stall.

An execution trace of all three nodes held one stall. On one node, the collector marked for 196 ms, and requests spent
8.5 s in mark assists, on all ten processors without a mark worker. Other cycles were as long and delayed no request by 70 ms.
The likely difference is how far below its heap goal a cycle starts.

The node now starts a collection itself when the headroom is used, and gives the runtime twice that headroom.

| Same machines, one run each, with a few other commits between them | 10 s intervals with a host p99 over 80 ms |
|---|---|
| The runtime starts collections | 8 of 75 |
| The node starts them | 1 of 32 |

These counts are too small to prove the gain. The price is up to twice the garbage during a burst of under 2 s.
