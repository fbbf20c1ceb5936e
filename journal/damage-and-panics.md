# Silent damage, read errors and panics

## Problem

Three faults were known from reading the code; no run had met them. Nothing read old blocks, so damage could accumulate on all replicas. An I/O error under a mapped page is a SIGBUS, which ended the process, and compaction would meet it again after each restart. A panic in an evaluation ended every node that served the query.

## The scrub

| Option | Verdict |
|---|---|
| Verify page checksums through the mapping | Not built. It checks the page cache and not the disk, evicts hot pages, and faults on a bad sector |
| Hash whole files against the checkpoint, with `O_DIRECT` | Chosen. The hashes existed for snapshots, and it covers every kind of file with no change to the store |

The snapshot receiver now also bypasses the cache when it decides to reuse a local file. Otherwise a file that is intact only in the cache would be reused, and found again by each pass.

The rate of 8 MiB/s is a judgment, not a measurement: a pass over Moraine's 15 days (2.1 TB a node) takes 3 days. A repair starts at once, even if another voter is down and I1 then stops the group, because a page that was verified earlier could give a wrong answer.

## Panics

A blanket `recover` in the transport was rejected. After a panic in Raft the state is unknown, and a crash is the one recovery that the fault runs test.

| Work | After a panic | After a fault in a store's file |
|---|---|---|
| Evaluation | The call and its concurrent calls fail, and the binding cache is discarded, since it may be half built | The same, and the replica is repaired |
| Raw reads, exports, cell reads, forwarded queries, final operators of rules | The call fails | The call fails, and the replica is repaired |
| Fills, advances and merges of tiles | The summary's tiles are dropped, and reads rebuild it | |
| Compaction, opening a store | It fails | The replica is repaired |
| Apply | The process ends: every replica would panic, and a repair would loop | The replica stops and is repaired |
| Resolving series for a write | The write gets 503 | The write carries all its keys |

The tests truncate a mapped file, which raises the same signal as a bad sector. A real I/O error was not injected.
