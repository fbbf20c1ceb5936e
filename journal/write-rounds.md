# Writes in rounds

## Problem and method

Each request was split by partition, and each share travelled and was resolved by itself. Each leader flushed at its own phase, so a node synced once for every leader that it followed: 70 times a second among three nodes, and 129 among twelve. With 8,000 Kubernetes hosts and no queries, thread switches were the top item of the profile, at 13.5%.

All runs had writes only, 64 partitions, and four cores of a shared EPYC virtual machine with a load average near 45 on 32 CPUs. "Fast" Kubernetes scrapes every 3 and 6 s, to reach high rates in little memory. **Each figure is one run.** Consecutive runs showed little or nothing: 1,833 ns before and 1,789 after on three nodes, and 6,919 and 7,731 on twelve that all took writes. Only the later ones had `perf` attached and builds beside them. So the table below has both builds running at the same time, which inflates the latency of both.

## Design

A gateway holds its requests until the end of a 40 ms round, on a clock that all nodes share. Leaders flush 4 ms later, and logs are written 2 ms after that. Sending just before the leader's flush was [rejected earlier](forwarded-writes.md#sharing-calls), because a miss would cost a whole interval. Here a late message gets its own flush after 4 ms.

- Shares are concatenated, and the reply has the outcome of each sample. The log format is unchanged.
- A share with keys stays by itself. A refusal over a series limit proposes nothing, so one sender could otherwise starve every round.
- The leader answers after at most 100 ms with a ticket, so a stalled partition delays no other request.
- The clock follows the peer with the lowest ID. The coordinator's clock is that of its last tick, too coarse for this. Skewed clocks were not measured on real nodes.
- The outbox, the leader's pacer and the 25 ms interval of busy clusters are gone.

| Nodes; load; samples/s | ns per sample: 67b40637, new | fsyncs/s | Peer requests/s |
|---|---|---|---|
| 3; fast Kubernetes; 437,000 | 2,751; 2,098 | 225; 132 | 853; 618 |
| 3; Moraine at 4 s, both sender styles; 393,000 | 2,304; 1,817 | 181; 111 | 723; 418 |
| 12, of which 3 gateways; fast Kubernetes; 135,000 | 9,673; 7,289 | 1,391; 587 | 4,166; 3,405 |
| 3; OTLP; 56,000 | 16,130; 11,460 | 215; 188 | 551; 484 |

By itself at 654,000 samples/s the new build took 1,800 ns, with a p99 of 55 to 65 ms in each 5 s. **The goals of 800 and 1,600 ns are missed.** Neither full size nor 48 nodes was run.

## Single changes

| Change | Measure | Before | After |
|---|---|---|---|
| Rounds, 8,000 hosts | Cores; fsyncs/s | 0.81; 211 | 0.71; 95 |
| Followers learn of small commits from the heartbeat | Apply, % of the profile | 23.9 | 20.4 |
| Prefetch for the first series of each run | The same | 20.4 | 19.5 |

The last two did not move the total of their consecutive runs. OTLP gained from bypassing the translator for plain number points, and from pages instead of a map of ownerships, which had been 5% of its profile. Those, and the prefetch of elections (12% of a profile with pairs), were not measured by themselves. A fifth of OTLP's CPU is still pdata's unmarshaling and its size check.

Wrong guess: combining commands would be the large gain. The per-share work was only a tenth of the profile; sharing fsyncs and wake-ups gave more.

## Stages

From the profile with rounds only: three nodes, 658,000 samples/s, 1,789 ns. The floors are those of [forwarded writes](forwarded-writes.md), for an idle machine at twice that rate.

| Stage | ns per sample | Floor |
|---|---|---|
| HTTP | 125 | 50 |
| Decompress | 77 | 32 |
| Decode and hash | 166 | 60 |
| Route, combine, resolve, encode | 224 | 50 |
| Transport and Raft | 286 | 60 |
| Log | 70 | 60 |
| Apply, three times | 428, later 350 | 120 |
| Scheduler and monitor thread | 175 | 40 |
| Seal, merge and scrub | 145 | |

On twelve nodes, sockets, fsyncs and thread switches are about half of the CPU, and follow the number of node pairs that exchange frames. Giving the partitions of one leader the same followers would reduce those. That was not built.

## History

Loading history was dearer than in 7a90b46 because the search for the label of OTLP deltas ran on the key of every sample of a new series: 10.1% of a profile, and absent from the older one. It now runs once for each series, as do the other steps on keys. The gain was not measured.

## The log after a clean stop

A stop kept the whole log, and a group that seldom checkpoints, such as the metadata, could hold 3 GiB. A stop now starts a segment, checkpoints all groups and releases the rest. Deleting everything would give a follower that stopped a moment earlier a snapshot, so a node with peers keeps 256 MiB, and what its followers lacked before it handed them over. Tests check the size and the absence of snapshots; the restart time was not measured.
