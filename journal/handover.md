# Derived work moves warm

## Problem

A rolling restart at full Kubernetes load took the p99 from 30 ms to 12.8 s. Each node's share went cold twice, at its stop and at its
return: tails, answers, demands and prefetch periods on the owner, and bindings and lookaheads on the partitions' leaders. The
earlier standby copies were in memory, so they could hold only 10 MB of 680 MB.

## Options

Only the chosen ones were built. The other rows are reasoning, not measurements.

| Need | Option | Outcome |
|---|---|---|
| Warm answers | Mirror live requests to the successor | Takes two refresh periods, and cannot serve a kill |
| | Serialize the graph | Needs a format for every operator |
| | **Repeat each answer's last forwarded request at the newest epoch, with its arrival times** | One path for a stop, a return, a kill and a restart of all nodes. It is an ordinary query, so it needs no new rule of validity |
| Standby tails | Send every `cell.Delta` | A message per summary and epoch |
| | **Replicate compressed snapshots through the tile store** | No memory on the standby. It computes up to 4 minutes of panes and the late changes at a takeover |
| Evaluator | Follow the leaders after a delay | One more move after every restart |
| | **Rendezvous hashing with bounded loads** | No state. It balances partitions by count, whereas leaders are balanced by series, and only hedges move work off a slow node |
| Who has which work | **A replicated document per node, with a current and a target number of withheld slots** | Needs no new Raft command. Rules follow the same map |

## Results

`panedb loadgen cluster --workload kubernetes --hosts 3000 --history 15m --warmup 1m`: three nodes and the generator on 4 cores of a
shared machine, most runs beside a second such cluster that was 32 s ahead or behind. Each figure is one run's worst p99 of repeated
queries in any 10 s. That span has 60 to 200 queries, so it is nearly the maximum. Before the events it was 12 to 48 ms. No answer was wrong.

| Rolling restart, no miss in any | Worst p99, ms |
|---|---|
| Release 67b4063 | 264; 812; 1,111 |
| The tile store alone | 1,520 |
| With fixed evaluators, handover and gradual return | 343; 132 |
| With the inherited epoch age and the proxy too, and that half hour's other changes, such as the checkpoint at a stop | 98; 114; 63 |

Evaluators, tails and repeated queries were not measured apart.

| Kill, and a start after 30 s; no miss | First 10 s | Next 20 s | From the return on |
|---|---|---|---|
| Release 67b4063 | 177 | 337 | 216 |
| Standby and gradual return | 1,403; 32 | 27; 23 | 63; 76 |

The 1,403 ms were the election after the coordinator's death. After a restart of all nodes (one run each), the two spans after
the restart's own had 113 and 75 ms before, and 21 and 32 ms now. The new run missed 13 queries, and those that its report lists
arrived while the nodes were opening their replicas. The old run missed none.

Saves took 0.24 and 1.1 s of wall time in 150 s on two nodes, whose tile stores had 27 and 37 MB. Peak anonymous memory, which
includes the cold start, was 1.74 to 1.93 GiB in the last row's runs against 1.50 to 1.86, and 2.09 against 1.87 GiB with a kill. The
previous evaluator keeps its bindings until they are idle.

## Wrong guesses

- **Cold state is the whole delay.** With everything warm, all queries still waited 240 to 330 ms when the coordinator stopped: the
  next one had to publish before it served (I3). It now asks the previous one for the epoch's age, which compares no clocks.
- **A follower's start is free.** It began a new term of the metadata group, and the coordinator paused 50 ms before each.

## Not met

The target is 50 ms. In two logged runs, the slowest queries after a return were panels over recorded names that evaluated their
stored prefix again. The cause was not traced. Full size was not run.
