# Traffic that grows with the node count

All runs are node processes with GOMAXPROCS=1 on one shared 32-core machine, at load averages from 20 to over 300. CPU time and counts are usable; latencies are noisy, and each configuration ran once unless stated. docs/scaling.md has the curve.

## Found by reading, for 1,000 one-core nodes

None of these showed at 100 processes over loopback, which has no bandwidth limit. The sizes are calculated.

| Problem | At 980 nodes | Change |
|---|---|---|
| Directives carried documents, again in each round until acknowledged | A 300 KB rule set is 390 MB from one node per round, beside its Raft heartbeats | Deltas over 1 MiB per round are pulled through a tree of degree 16 (35960ab) |
| After 5 s without a directive, every node requested a whole catalog each second | Over 200 MB/s at the moment when the coordinator is already behind | Attempts are spread over 200 ms per node |
| Each founder's probe encoded the catalog again, with a 2 s timeout | 980 encodings of about 240 KB on the first peer | Encoded and compressed once |
| A new coordinator marked as dead every node not reached in 2 s | A flip of all owners on a network with slow first packets | 15 ms of grace per node |
| The fan-out rescanned all partitions after each reply | About a million map lookups per read | The tree leaves 10 replies per scan |
| An epoch read queued behind a round's 980 socket writes | Not measured | Bursts of 50; fewer announcement rounds. Simulated messages fell from 4,600/s to 3,700/s (9c6d0e8) |

Writes were left flat. A relay for writes would add a hop to every acknowledgement, and a pool of 64 entry nodes bounds the connections with no code.

## The merge tree (1dd83ae)

One read of 480 groups by 241 steps, merged on one core, three runs: 1,000 replies take 3.8, 5.5 and 6.0 s and 812 MB; 10 replies take 43, 52 and 56 ms and 10 MB.

Fixed relays were rejected on paper. All 32 owners pull at the same moment, so 31 fixed relays would each make as many calls as an owner made without them. Choosing the relay by the caller's offset gives 32 owners 320 distinct relays.

The tree does not make small reads faster, which was my wrong guess:

| Run | Cores, all nodes | Mean owner advance | Open files, median node |
|---|---|---|---|
| 60 nodes, flat | 1.40 | 34 ms | 247 |
| 60 nodes, tree, two runs | 1.41, 1.28 | 47, 69 ms | 256, 129 |
| 100 nodes, all targets, before the change | 2.28 | 87 ms | 602 |
| 100 nodes, all targets, tree | 2.31 | 131 ms | 318 |

So the threshold went from 48 nodes to 64. It is no higher because a root of 1,000 nodes would then take 100 replies.

With the three-level shape forced on 60 nodes (radix 4), the coordinator and then a second node were stopped with SIGSTOP under 40 queries/s. None of 1,800 queries was missed, no checked answer was wrong, and the slowest query took 3.1 s.

Two loaded runs of 250 processes failed for lack of a machine. On one disk the mean fsync took 126 ms. In /dev/shm, at a load average above 300, history loaded at 100,000 to 170,000 samples/s, and I stopped the run.

## One slow node

Test: 40 nodes, 67 queries/s, one node that is neither a target nor an owner stopped for 300 ms of every 320.

| Version | Mean epoch open to publication | p99 of fleet, service, write (ms) |
|---|---|---|
| Probes only | 436 ms | 222, 314, 279 |
| Hedging by comparison with the rest of the fan-out | 449 ms | 250, 311, 284 |
| Also slow at 100 ms, and a lost hedge only decrements the count (014d28c) | 136 ms | 188, 302, 290 in the first 15 s measured; then 19, 22, 45 and 37, 42, 43 |

Hedging alone gained nothing here. The node often woke before its hedge finished (7 lost, 14 won), and each loss reset the count that leads to avoiding it. Writes and barriers cannot be hedged at all. The real fault was the coordinator's threshold of 400 ms, which had to be that high because a report may wait 200 ms for its work. A report of such a round now gives only bounds on the reply time, and the threshold is 100 ms. The two changes of the last row were not measured apart. Hedging stays for a node that answers small messages quickly and evaluates slowly, which only unit tests produce.

By mistake, a first run stopped the only target. All its calls then looked slow at once, and hedges raised the measured rebuild time from 1.6 to 10.2 s. A caller now has one hedge per node in flight until one has won.

## Balancing during a history load

At 250 nodes, a sampled node installed two snapshots while series were still being created. Loads are measured up to 5 s apart, so I took those moves for noise. Balancing now waits 15 s after the series count has grown by a tenth (d3136f4). The gain was not measured.
