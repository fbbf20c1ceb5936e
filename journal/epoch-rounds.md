# Rounds and the epoch read

## Problem

An epoch needs every partition and every summary owner, yet must publish within 2 s on 1,000 nodes, with the coordinator under half a core and with nodes dying. Every query also has to read the epoch linearizably.

## Rounds

Options considered on paper:

| Option | Why not |
|---|---|
| One call per node per step | A goroutine and a timeout per node and step, and no pure state machine to simulate |
| Every node a learner of the metadata group | Two log entries per epoch to 1,000 nodes, plus Raft heartbeats to all of them |
| A relay tree | Not needed at the measured cost, and a dead relay hides its subtree |

Chosen: one-way messages that state a goal. A node delays its report for up to 200 ms, so that one message usually both acknowledges and completes the work. The driver keeps sets of what it still waits for, so a report costs the same at any cluster size; scanning the members after each report would have been quadratic. The watermark uses each node's newest report, even from an earlier round, so a slow node delays no round.

Idle `panedb cluster` processes on one shared 32-core machine, 20 s each, one run:

| Nodes, partitions | Coordinator, cores | Median node, cores | Open to publish, mean |
|---|---|---|---|
| 1, 64 | 0.012 | | 4 ms |
| 3, 64 | 0.034 | 0.031 | 7 ms |
| 30, 90 | 0.044 | 0.023 | 9 ms |
| 100, 300 | 0.067 | 0.024 | 64 ms |

The coordinator's excess grows by about 0.0003 cores a node. That extrapolates to 0.35 cores at 1,000 nodes, where timed rounds are half as frequent. It has not been measured with real processes. In the simulator, 1,000 nodes and 3,000 partitions with 20 nodes killed cost 0.010 cores in the driver and codecs, at 4,589 messages a second of 179 bytes; publication took 68 ms at the median and 352 ms at most. So nearly all the cost is the network path.

## The epoch read

I3 needs an upper bound on an epoch's age. A follower cannot compute one: it knows when it applied the entry, not how long that took. Putting a timestamp in the entry would compare clocks. So only the process that opened an epoch serves it, and every node asks that process. It costs the same two round trips as a follower's `ReadIndex`: 0.14 ms on the coordinator and 0.25 ms elsewhere. With one read in flight per node, 64 concurrent readers take 4 and 8 µs per read.

The price is that a new coordinator must publish before it serves. With the ordinary waits, its first epoch would wait for the dead node's partitions to elect. Publishing before a barrier lands is safe, because readers wait for the barrier, so the first epoch waits only 300 ms. With three processes and the coordinator killed or paused, epoch reads resumed after 1.35, 1.37, 1.61, 1.67, 1.94 and 2.01 s, and writes after 1.63 to 1.91 s. The election timeout is 1.3 to 1.9 s of that.

## Can the simulator fail?

| Deliberate defect | Seeds of 200 that fail |
|---|---|
| Barriers are sent before the opening commits | 176 |
| The fastest clock is used | 68 |
| No backlog is protected | 0 at first; 59 once senders back off for up to a minute after an outage |

Seed 1954 then refused a backlog, through a defect of the model: nodes that were already down restarted in the middle of the outage and formed a majority. That is a 20-minute stall of the fleet, whose samples are rightly late. The outage now postpones their restarts too.

## Bootstrap

A static list cannot tell a new cluster from a founder that lost its disk. Letting any majority of empty peers found the cluster would start faster, but two wiped nodes of three would then found a second one with the same node IDs. So founding needs every listed peer to answer that it has no ID, and records a random token from each data directory. Only the first peer probes all the others; if all did, 1,000 founders would open a million connections.

## A busy node is not a slow node

Three overloaded nodes of 8 cores, after a restart of all, led 0, 37 and 27 partitions and used 3.6, 6.0 and 5.2 cores. The first had won 30 elections, and only the rule for slow nodes moves every leadership; each slow reply then renewed its 30 s without any. Reports now carry CPU use, and that rule is off for a minute after the others could not have taken one node's work. Requiring a longer slowness was rejected without a run: an overload lasts, and a faulty node would keep its leaders for longer.

Active series are counted from 0 after a restart, which looked like growth and suspended all balancing. A transfer that evens both the counts and the loads is now allowed then.
