# The cost of the peer transport and of socket calls

Unless stated, runs alternate three times on 8 cores of an otherwise idle AMD EPYC virtual machine.

## Against a library

`rpc` is our own framing over TLS. Commit f094b6a compares it with gRPC 1.84, given the same TLS settings, a pass-through codec, fixed 16 MiB windows and stream workers. The figures are for one echo call at a time, both ends included.

| Payload | `rpc`, µs of CPU | gRPC, µs of CPU | Allocations |
|---|---|---|---|
| 100 bytes | 69, 70, 74 | 116, 134, 160 | 11; 137 |
| 16 KiB | 166, 175, 182 | 294, 308, 325 | 11; 141 |
| 1 MiB | 5,900, 6,000, 7,300 | 7,200, 7,300, 8,400 | 96; 287 |

`rpc` stays. gRPC would also still need our code for [cut links](cut-links.md), and a second connection for calls in the other direction.

## One write for many TLS records: lost

crypto/tls writes each 16 KiB record by itself. Commit 74ea79b held them back, and e19d42c removed that. For calls of 128 KiB, CPU fell by 15% with rare garbage collections and rose by 25% with the default ones. Latency rose by 8% and 33%, probably because the receiver no longer decrypts while the sender encrypts.

## The runtime's monitor thread

`serve` [executed itself again](write-path.md#live-ingest) with `GODEBUG=schedtrace`, under which the monitor thread never parks. The root cause is that package net announces each non-blocking socket call to the scheduler, which wakes a parked monitor and resets its poll interval to 20 µs. `rawsocket` makes those calls unannounced.

| One node, 150 writes and 13 queries a second; one run, side by side on a shared machine | Monitor wake-ups/s | Its cores |
|---|---|---|
| Neither | 1,004 | 0.019 |
| `schedtrace` | 104 | 0.002 |
| **`rawsocket`** | 424 | 0.008 |
| Also unannounced log writes and fsyncs, a throwaway patch | 100 | 0.002 |

The last row is rejected: a slow fsync would hold every stop-the-world pause. So a lightly loaded node keeps about two thirds of the monitor's saving. The whole process differed by more than the monitor did: 0.144 to 0.165 cores with `rawsocket` against 0.129 to 0.150 with `schedtrace` and 0.149 to 0.170 with neither, in three such runs. Those sums miss threads that exited.

At the request rate of full Moraine (three nodes, 60,000 hosts of 60 series, no queries), the two are equal: 1.11, 1.19 and 1.23 cores with `schedtrace`, and 1.07, 1.10 and 1.21 with `rawsocket`.

## Large replies

In a full-size Kubernetes run, copying frames into the send queue took 21 of 531 CPU-seconds and allocated 28.6 GB for 16 GB sent. A copy of hundreds of megabytes cannot be preempted, so it also held up the garbage collector, and every frame behind it. A reply over 256 KiB is now queued by reference and sent in fragments, between which other frames pass. The gain was not measured by itself.

## A window for large replies

Fragments let small frames pass in the process, but TCP still filled the buffers of the path, which all connections to a peer may share. A connection of their own would not help there. A fixed send buffer would cap a long link. So fragments are acknowledged, and their window grows from 512 KiB only while the round trip stays within 4 ms of its minimum.

| `BenchmarkCallBesideLargeReplies`: one emulated FIFO of 50 MB/s | p99 of small calls, ms | MB/s |
|---|---|---|
| Before | 160, 161, 161 | 49.9 |
| With the window | 14, 12, 12 | 50.0 |

## Batching forwarded writes: lost

Commit ce97e96 let requests and replies wait 4 ms for others, to share system calls, and ed8c35d removed that. Three nodes with 60,000 hosts of 60 series took 1.10, 1.16 and 1.16 cores with it and 1.10, 1.20 and 1.27 without. The write p99 rose from 45 to 53 ms.

In a full-size profile of 180 CPU-s, peer sockets and TLS took 10, the log 4, Raft 5 and the scheduler 13, part of that for HTTP. No single item is above 3.5%. Handlers now reuse goroutines, whose stack growth was 0.6%; that gain is too small to measure.
