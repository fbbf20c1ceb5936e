# The write path

## Problem

Decompressing and unmarshaling a remote write request with `prompb` took 2,626 ns and 26 allocations
per sample (10 labels). At 1.5 million samples/s that is 4 cores before anything is stored. The goal
was 400 ns for the whole path on one node.

All figures come from a shared EPYC virtual machine while other jobs ran. Its speed has two modes: one
binary decoded at 124 and at 255 ns per sample in consecutive runs. Versions were run alternately.
Snappy alone (38 ns in the fast mode, 55 ns in the slow one) shows roughly which mode a run was in.

## Decoding

A series key is the remote write 1.0 encoding of sorted labels, so a clean sender's bytes are hashed
in place. The decoder must walk the labels anyway, to find `instance`, and checks their order on the
way. The first plan was to hash any bytes and canonicalize only when the leader does not know the
hash. That was dropped before it was built: a sender with unsorted labels would pay a second round
trip on every request.

`BenchmarkDecode`, ns per sample, snappy included, slow mode:

| Change | Input | Before | After |
|---|---|---|---|
| Own decoder instead of `prompb` | 1.0, sorted | 2,626 | 236 |
| Index arithmetic in a helper instead of reslicing | 1.0, sorted | 233 to 255 | 263 and 267, once 182: no clear gain |
| Labels as pointer-free spans, sorted by 8-byte name prefix, copied 32 bytes at a time | 1.0, unsorted | 847 to 1,114 | 564 to 573 |
| The same, with references decoded in one loop | 2.0 | 643 to 836 | 540 to 543 |
| An inner loop with no calls, comparing name prefixes | 1.0, sorted | 254 to 296 | 188 to 194 |

The second row was a wrong guess: the helper was not inlined, and the call cost what the slices had.
Remote write 2.0 is slower than 1.0 because its key must be built. The text parser takes 2,759 ns and
was left alone.

## Routing and the log

The receiving node keeps no series cache: it would need every series of the cluster. It sends hashes,
and the leader asks for the keys it lacks. Labels are validated only then, since an invalid key is
never stored and so is never known.

A refusal is a count and a first index per reason, from apply to the reply, so a flood of refused
samples allocates nothing per sample. Values are logged without their trailing zero bytes, and IDs
and timestamps as runs. The best case, 1,000 consecutive series with the value 1, is under 2.6 bytes
a sample.

A syntax error in the text import refuses the whole request. Continuing after it needs a new parser,
which forgets the current `# TYPE` and would then normalize `le` differently for the rest of a family.

Reading the libraries showed three hazards, each now tested: pdata recurses without a depth limit,
Prometheus's text lexer takes a NUL at the start of a line for the end of input, and a 2.0 body parses
as an empty 1.0 message, which would be acknowledged.

## The whole path

`BenchmarkWritePath`, one node, 1 million series, one run each: **523 ns** of CPU per sample with one
request per scrape, and **621 ns** with batches that mix 200 hosts. Both miss the 400 ns goal.

The profiles cover 61 scrapes, series creation included. In ns per sample:

| Stage | Per scrape | Mixed |
|---|---|---|
| Read and decompress | 61 | 67 |
| Decode and hash | 136 | 143 |
| Resolve hashes | 58 | 119 |
| Split, encode, enqueue, wait | 59 | 103 |
| Apply | 100 | 125 |
| Write blocks | 64 | 88 |

## Keys on a real network

The first run of full Moraine on three separate machines (links of 30 to 50 MB/s between two nodes)
spent over two minutes on its first scrape, with writes timing out and leaders changing. Each of the
31 million keys, 270 bytes on average, crossed the network up to three times and entered each log
once. On loopback this had been invisible. Compressing the key list of each command and peer message
with S2 was the only change to this path between these two runs:

| Keys | Series created per second | First scrape of 31 million series | Refused writes |
|---|---|---|---|
| Plain | 0.1 to 0.39 million | about 135 s | over 2,000 |
| S2 | 1.0 to 1.3 million | about 28 s | none |

Compressing every peer message was not tried: after creation two thirds of a message are hashes.

## Live ingest

**Problem.** At 78,000 samples/s a sample cost three times what it does in a backlog, and the profile
was flat. Each comparison below ran its variants at the same time on four cores of a shared machine
(load average 50), one node and one generator each, `GOMAXPROCS=8`, 3,000 hosts. CPU is from
`/proc/PID/task/*/schedstat`. Equal binaries differ by about 5%.

Both profilers misled. `pprof` does not see the runtime's monitor thread (sysmon), and `perf` gave it
5 to 8%. Its `schedstat` showed 19%: 1,100 wake-ups a second at 30 µs each. The monitor parks when the
process is idle, the next system call wakes it, and it then polls every 20 µs.

| Change | ns per sample: control, variant | Outcome |
|---|---|---|
| One goroutine for the small applies of a flush; one wake-up and one slot per request; [evicted bodies](memory.md) | 1,915, 2,082; again 2,205, 2,205 | No gain in CPU. The eviction is kept for its memory |
| Timer slack of 2 ms; 10 ms on the monitor thread | 1,823; 1,508 and 1,435 | Needs `CAP_SYS_NICE`, and threads that the monitor starts inherit it |
| Timer slack of 1 ms on every thread | 1,823, 1,473 | It would also delay work stealing by 1 ms |
| **`GODEBUG=schedtrace`**, under which the monitor never parks and settles at 10 ms | 1,844, 1,538 | Chosen |
| The same with 2 processors; with 1 | 1,423; 1,216 | A bound on what the scheduler still costs |
| Flushes every 70 ms instead of 40 | 1,643, 1,529 | Write p99 rises from 48 to 75 ms. Not adopted |
| `O_DIRECT` and `O_DSYNC` into zero-filled segments: 2 waits per flush instead of 5 | 1,643, 1,581 | Within the noise, and it doubles the log's disk writes. A throwaway patch |

The runtime reads `schedtrace` only at its start, so `panedb serve` executes itself once more. With
three nodes, that setting alone took 1.14 cores to 1.01 at the request rate of full Moraine (60,000
hosts of 60 series), and 0.78 to 0.69 with 10,000 whole hosts. An idle node pays 0.002 cores for it.

Wrong guess: the goroutine per group looked like the source of the context switches. There were 2,100
a second with it and without it. By itself, sharing gave 1,883 ns against 1,935 on one node and 0.77
cores against 0.71 on three, so "Apply the small entries of many groups on one goroutine" was removed
by "Give each group its own apply goroutine again". A `runtime.Gosched` before each peer write, to batch replies, saved
11% of the write calls and no CPU (1.07 and 1.06 cores), and was not committed.

What remains, in percent of the live profile: `net/http` and its system calls 18, the scheduler 13,
decoding 11, routing and lookup 11, apply 9, Raft 10, the log 7, snappy 5, blocks 4. No item is over
twice its share of a backlog except those paid per request and per flush. Removing the largest would
take an HTTP server of our own.

## Labels, series and syncs

| Change | Measure | Before | After |
|---|---|---|---|
| Scan labels through a fixed window with no bounds checks; hash an instance once per run | Decoding time over snappy's in one profile, two runs | 2.4, 2.2 | 2.0, 1.6 |
| The same with `unsafe` pointers | | | 2.0, 2.0: not kept |
| The segments' hash table in the memtable, instead of a Go map, with the changes above | CPU-seconds for 3.9 million series and their first two scrapes | 31.1 | 28.4 |
| Search for new series in batches; compare unchanged labels instead of parsing them; no write barriers in the loops | The same | 28.4 | 21.3 |
| Sync a block every 2 MiB; every 8 MiB (4 was chosen) | Slowest fsync of a log beside a 128 MiB file, five runs of a script | 51 to 70 ms | 2 to 3 ms; 5 to 37 ms |

A backlog on three machines is bound by their links: a sample crosses them as 14 bytes to its leader
and 10 to the followers. A receiving node with a replica could send series IDs instead of hashes, and
save two fifths. That was not built: after a forced recovery a stale replica's IDs can name other series.

## Second pass

Profiles of one node at 78,000 samples/s, and of three at 695,000, are flat. In the second, system calls
are 17%, apply 14%, the scheduler 11%, block writing 10%, decoding 7%, and snappy 3%. Each row below ran
its variants side by side on four cores of a busy shared machine, once.

| Change | Load | Control, variant | Outcome |
|---|---|---|---|
| Pause 4 ms; 10 ms after each write to a peer, to batch forwarded requests | 3 nodes, 1,340 requests/s | 0.839 cores; 0.829 and 0.811 | Within the noise. A throwaway patch |
| No retry state for a first attempt; one array for the reply's headers | 1 node, 78,000 samples/s | 0.133, 0.129 cores | Within the noise. Kept |
| Flushes every 75 ms instead of 40 | The same | 0.129, 0.109 cores; p99 52, 84 ms | The only clear gain in CPU |
| Ask for keys while the other shares commit | 3 nodes, Kubernetes with high churn | p99 90, 54 ms | Kept |

Under churn most batches have a new series, and the leader's request for its key came only after the
batch's other partitions had committed. Those two commits were what ruled out a longer flush interval.
Proposing nothing until all keys are there would resolve most batches twice. A call back from the leader
needs a second connection or risks a deadlock on the first. The leader instead replies at once with a
ticket, and the message that brings the keys collects the earlier outcomes.

A bulk load has 12 to 16 samples per series in a request, and sent the 16-byte hash and the key for
each. A message now has them once per series. That was not timed by itself.

On an idle machine, the whole of this pass is no measurable gain in CPU. One node on 8 cores took 78,000
samples/s from 600 hosts scraped every 4 s, alternating with commit da79500, for 16 s each:

| Build | Cores | Write p99, ms |
|---|---|---|
| da79500 | 0.097, 0.097, 0.088 | 43 to 44 |
| 77ab4b8, with flushes every 70 ms | 0.094, 0.097, 0.092 | 73 |

The newer build also counts active series, looks for replica labels, and has [no `schedtrace`](socket-calls.md).
Which of those used up the gain of the longer flush was not measured.
