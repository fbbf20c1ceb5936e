# The cost of replication

All figures: `internal/replica` benchmarks (three hosts, 64 groups, one process, `GOMAXPROCS=6`) on a shared 32-core machine. Its load average was 15 to 20 unless stated.

## Shape

- **No Raft goroutine.** The goroutine that has an input steps the groups under one mutex. A channel into a loop would add a wake-up to every hop of ReadIndex (p50 0.14 ms on the leader, 0.25 ms on a follower). The alternative was not built.
- **Raft never reads the disk.** For an entry that has left memory, `Storage.Entries` returns a slice of an untouched static array with the right length. The bytes are loaded on the way to the network or the state machine.
- **Commit notices are dropped** unless the entry is urgent; the next append or heartbeat carries the index. Its gain was not measured separately.

## Flush interval

15 MB/s in 3,000 commands a second. Cost follows the number of entries and fsyncs, not bytes.

| Interval | Cores | Acknowledgement p99 | Cores at load average 60 to 120, three runs | p99 there |
|---|---|---|---|---|
| none | 1.79 | 11 ms | 1.25 to 1.30 | 18 to 29 ms |
| 10 ms | 1.10 | 16 ms | 0.81 to 0.89 | 25 to 129 ms |
| 20 ms | 0.83 | 26 ms | 0.64 to 0.72 | 36 to 123 ms |
| **40 ms** | 0.55 | 45 ms | 0.37 to 0.51 | 53 to 93 ms |

The first guess was 20 ms. At that interval an entry held about one command, so nothing was coalesced. 40 ms leaves half of the 100 ms target. A sender that waits for each reply gains nothing from a delay, so a delay during which nothing arrives is followed by a doubling number of immediate flushes.

With real nodes and no queries (40 ms, one run): three nodes at 160,000 samples/s take 0.83 cores, one node at 78,000 takes 0.15. In the three-node profile the log writer is 13%, the scheduler 16%, the Raft logic under 14%. Sharing goroutines between the groups' applies later [gained nothing measurable](write-path.md#live-ingest).

At full Moraine on three machines the write p99 of 10 s intervals was 70 to 150 ms, around its goal. Side by side at that request rate, 25 ms instead of 40 took the p99 from 55 to 39 ms and 1.08 cores to 1.21. That price is fixed per flush and peer, so only a node with 1 MiB/s of commands for each peer pays it. A single node, a small fleet and a wide cluster stay at 40 ms.

## Writing the log

CPU per 200 KiB write and fdatasync, three runs of a throwaway script:

| Method | CPU | Wall |
|---|---|---|
| **Append** | 234 to 271 µs | 551 to 692 µs |
| After `fallocate` | 198 to 230 µs | 494 to 567 µs |
| Overwrite a recycled file | 260 to 314 µs | 426 to 557 µs |
| `O_DIRECT` after `fallocate` | 96 to 121 µs | 365 to 467 µs |

Recycling was expected to win and did not. `O_DIRECT` would save about 0.03 cores on three nodes at 225 fsyncs a second, but every catch-up read would go to the disk. Append stays.

## Slow links

**Problem.** On three machines with links of 30 to 50 MB/s, a burst of new series left partitions without a leader for over 8 s. No fsync took more than 0.22 s, so it was not the disk. `BenchmarkSlowLinks` reproduces it with one 30 MB/s FIFO in front of each node.

**Cause.** Raft limits bytes in flight per group: 21 groups queue 84 MB, and heartbeats wait behind it even on their own connection. After an election each leader probes, and resends a 1 MB probe on every heartbeat reply.

| 400 MB offered | Throughput (the links allow 45 MB/s) | Elections | Bytes on the wire per payload byte |
|---|---|---|---|
| Per-group limit only, two runs | 18 MB/s | 88, 105 | 1.52, 1.95 |
| 4 MiB acknowledged window per peer and a deduplicated backlog, three runs | 44 MB/s | 0 | 1.002 |

The same commit stopped pre-votes from waiting for an fsync and paused a candidate's timer during its own; their shares were not measured. The window caps one peer at 4 MiB per round trip, 100 MB/s at 40 ms.

## Failover

The worst of six stops took 3.3 s at a load average above 60, about two election timeouts. The suspected cause is a split vote, so a candidate that is rejected now retries after 0.2 to 0.8 s. Afterwards: 1.9 s, the worst of 24.
