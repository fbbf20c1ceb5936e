# Where the time goes in the main job

One run of release bbeab1f at full size: the Kubernetes fleet with 60,000 hosts, 30 million series, 4,000 panels and its rules. It loads 15 minutes of history,
starts all panels at once, warms up for 180 s and is measured for 100 s. No checked answer was wrong, and 6 queries missed, all in the cold start.

**No separate machines were available.** The three nodes were processes on one virtual machine (AMD EPYC, 32 CPUs, 128 GiB), with `GOMAXPROCS=8` each on 24 shared
CPUs, one disk and loopback. The generator had the other 8 CPUs. So the table says nothing about a network, or about one machine being slower.

Every 3 s, a script read each node's `/metrics`, its CPU time and run-queue time from `/proc`, and the counters of the disk and of loopback. With three nodes,
"half" is the second and "90%" is the last.

| | History load | Cold start of the panels | Steady state |
|---|---|---|---|
| Measured | 134.6 s for 1,344 million samples | 60 s until the latency goals held | 4.49 cores for 1.33 million samples/s and 266 queries/s |
| Limit | 26 s of 24 cores, or 45 s of this disk | 2.2 s of 24 cores; 15 s, as a panel asks once in that time | 0.64 cores |
| How the limit was counted | 472 ns per sample, the sum of the [estimated floors](forwarded-writes.md) of all copies. The disk was busy for 34% of the time | 6.9 billion series-steps at [2.0 ns](operator-batches.md), and 60 s of writes at 472 ns | Writes at 472 ns, and 7 million series-steps/s at 2.0 ns |
| Measured over limit | 3.0 | 4.0 | 7.0 |
| First node; half; 90% and last | Equal within one reading: the counts of samples never differed by over 1 million | 18 s; 21 s; 27 s, by the last reading with queued work | No phases |
| Long tail | None | 6 s after the second node | |
| Computing, cores of 24 (user; kernel, which includes sending) | 11.0; 2.3 | 10.9; 2.7 | 4.2; 0.6 |
| Sending, on loopback | 274 MB/s | 217 MB/s | 120 MB/s |
| On disk | 360 MB/s. Each node's log was in `fsync` for 29% of the time | 59 MB/s; 14% | 38 MB/s; 4% |
| Idle cores of 24; waiting for a CPU | 10.6; 0.4 | 10.5; 0.2 | 19.6; 0.03 |
| Waiting for what | 33 writes were in flight on each node, so the generator waited for acknowledgements. Their wait was not divided further | 92 queries were in flight on each node, while one node at a time had a queue of 6 to 8 s of scans | Writes wait for their [round](write-rounds.md) |
| Why the last was last | | More work: its fills took 91 CPU-s, against 50 and 22 on the other nodes | |

| Single requests in the steady state, ms | Median | Slowest 1% from |
|---|---|---|
| Write | 32.5 | 54.5 |
| Repeated panel: fleet; service; host | 1.8; 1.9; 1.9 | 11.9; 13.0; 13.1 |
| First-seen panel: fleet; service; host | 17.5; 14.6; 8.3 | 1,457; 142; 463 |
| Correction after a late sample | 1,122 | 2,334 |
| From a pane's end to its publication | 6,336 | 6,726 |

The CPU rows cover whole phases, not only the time up to the 90%. The floors are estimates from another processor, and omit the creation of series, sealing and merging.

## What stands in the way

Nothing was changed for speed after this run. These follow from the readings; none was tried.

- **New series, in the load.** The first 65 s create 30.5 million series and take only 23% of the samples. From 22 to 52 s the creation falls from 700,000 to 170,000 series/s, while half of the cores are idle. That wait is not traced. The rest loads at 15 million samples/s.
- **Uneven owners, in the cold start.** The queues of the nodes peak one after the other, at 12 to 15 s and at 24 to 27 s, while 10 cores are idle on average. That is a tail, so the work should be spread, not reduced.
- **The steady state is flat.** Operators take 0.8 of the 4.5 cores. [Writes](write-decoding-and-apply.md) have no stage over a quarter of their cost.
