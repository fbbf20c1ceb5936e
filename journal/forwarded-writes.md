# Forwarded writes, and the floor of each stage

## Problem

On three machines with real clients, writes took about 75 of 180 profiled CPU-seconds: 1,600 ns per sample, all copies included. The profile is of commit b936e8a, over 30 s and 47 million samples. The floors are estimates, not measurements.

| Stage | ns per sample | Floor | Basis of the floor |
|---|---|---|---|
| HTTP and its system calls | 170 | 50 | Two calls of 20 µs per request of 800 samples |
| Decompress | 59 | 32 | The library with its input in the cache |
| Decode and hash | 142 | 60 | The hash, and one pass over 250 bytes |
| Route, forward, resolve, encode | 250 | 50 | One overlapped cache miss, and two copies |
| Peer transport and Raft | about 250 | 60 | 240 frames a second each way, and 15 bytes |
| Log | 100 | 60 | 360 appends a second with fsync, at 250 µs |
| Apply, three times | 350 | 120 | Two overlapped cache misses per copy |
| Scheduler | about 210 | 40 | One thread wake-up per request |

No stage is over a quarter of the whole, so no single change can give much. On one node with 1,000 hosts a sample costs 3,300 ns, of which the handler and apply are about a quarter. The rest is paid per flush, per tick, per partition and per wake-up.

## Resolving on the follower

A receiving node with a replica now sends the finished command (43ba557). That was [rejected earlier](write-path.md#labels-series-and-syncs), because a forced recovery can give a lost series' ID to another. The command carries the follower's Raft term, which such a recovery raises. A second check, of one series' ID, was redundant and was removed. After any failure the share goes by hashes.

| Full size, one run each | Before | After |
|---|---|---|
| Forwarded bytes per received sample | 12.6 | 3.9 |

The follower also knows which series are new, so their keys need no second round trip. The body is now evicted after that lookup: decompressing it again had been half of snappy's time on Kubernetes. It first also dropped a standby sender's samples, but its elections can be minutes old, so that is left to the leader.

## Sharing calls

Messages for one peer wait up to 8 ms to share a call, if another is unanswered (fb04ee6). Three processes on an otherwise idle machine, 1.56 million samples/s, three alternating runs of 12 s:

| | Calls/s | ns per sample | Write p99, ms |
|---|---|---|---|
| One call per message | 1,840 | 1,932; 1,872; 1,888 | 33 |
| Shared calls | 720 | 1,791; 1,633; 1,884 | 39 |

The gain is about 5%, and the ranges overlap. Delaying frames by 5 ms in the transport gave 5% too, in two runs side by side on a shared machine, but it delays the replies as well. Sending just before the leader's flush was rejected on paper: each miss costs a whole interval, which would set the p99.

## Smaller changes

| Change | Measure, one run on a shared machine | Before | After |
|---|---|---|---|
| Apply the writes of one log entry together | Apply's time over snappy's, with batches that mix hosts | 1.8 | 1.4 |
| Copy labels that are already encoded | ns to decode a sample with unsorted labels | 409 | 227 |
| The same, with each label encoded once | The same for remote write 2.0 | 549 | 286 |
| No change, as a control | The same for sorted labels | 151 | 119 |

`wire.Decoder` resliced a pointer field at each read. During garbage collection that is a write barrier, and barriers took 7 of the 84 CPU-seconds of writes on an overloaded Kubernetes cluster. It now advances an offset. That gain was not measured by itself.

One watch for new leaders per request, instead of one per target, was commit 2fc1320. It was reverted: one transfer canceled the attempts on all nodes.

Not built: hashing a key before its labels are checked, and checking only unknown ones. It would save about 35 ns, and decode the requests of senders with unsorted labels twice.

## All changes together

Commits b936e8a and 46c8f5a, which also differ in the store and in Raft. Three alternating runs of 12 s, with no queries, on a machine of 32 cores that ran only these three clusters. Hosts were scraped every 2 s, so there were a tenth of the series that these rates usually have.

| Nodes; samples/s | ns per sample before | After | Write p99 before, ms | After |
|---|---|---|---|---|
| 1; 26,000 | 2,695; 2,603; 2,737 | 2,676; 2,483; 3,084 | 44 to 45 | 5 to 8 |
| 1; 78,000 | 1,573; 1,446; 1,475 | 1,513; 1,396; 1,758 | 45 | 44 to 46 |
| 3; 1.56 million | 1,886; 1,656; 1,726 | 1,566; 1,413; 1,859 | 32 to 33 | 39 to 40 |

Three nodes gained 9% at the median, with overlapping ranges. **One node gained no CPU**, so the goal of five times VictoriaMetrics is still missed.

One run side by side on a shared machine bounds what is left at 26,000 samples/s: 3,857 ns per sample as built, 3,380 with 4 partitions instead of 64, 3,201 with one processor, and 2,604 with both. Even both would not reach the goal, and they would cost growth and query latency.
