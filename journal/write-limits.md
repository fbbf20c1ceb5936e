# Every limit that refuses writes, and what frees it

## Problem

Two limits could be freed only by the writes that they refused: [the identities of deltas](bugs/delta-memory-deadlocks-watermark.md) and [a standby's held histograms](bugs/standby-histograms-block-writes.md).
The watermark waits for refused senders, so a limit that waits for the watermark, or for a later write, is a deadlock. This list is from reading the code. A new limit belongs in it.

## Limits that give 503

| Limit | Error | Freed by | Needs the watermark or a write |
|---|---|---|---|
| `--write-memory`, and its extension for forwarded writes | `write-overloaded` | The end of running writes, at the latest after `--write-timeout` per segment; the abort of slow uploads | No |
| The node's memory budget | `memory-in-use` | The end of requests, eviction of caches and summaries, checkpoints | See below |
| Identities of deltas | `write-window-full` | The watermark | Yes, so the writes that the watermark awaits are exempt, up to 896 MiB in a partition |
| Ownerships of OTLP streams, and the state of pairs | `write-window-full` | The watermark | Yes, with the same exemption. New OTLP series [get 400](bugs/ended-otlp-series-fill-the-memory.md) at 1.25 to 1.5 times the share; pairs have no bound |
| Checkpoints that are behind | `write-overloaded` | The next checkpoint | No |
| Unapplied commands of a group or a node | `replication-overloaded` | Their application. Barriers are exempt | No |
| The size of the log | `replication-overloaded` | Checkpoints of all groups, and the end of repairs | No |
| A full disk | `storage-failed` | Retention, deletion or the operator. Barriers are exempt, so files can expire | No |
| The queue to a peer, and its running calls | `peer-overloaded` | The peer, or the end of its connection | No |
| New series in flight near a limit of series | `write-overloaded` | Their application | No |
| A tenant's `ingestion_rate` | `tenant-rate-limit` | Time | No |
| Deletions of series that are still written | `replication-overloaded`, only for a deletion | `--epoch-retention` | No |

The budget is the sum of the others, so each consumer of `ClassWrite` that outlives a request needs a bound of its own:

| Consumer | Bound |
|---|---|
| Series, heads and producers | The limits of series and producers; checkpoints |
| Held histograms of standbys | 256 KiB in a partition |
| Deltas; streams and pairs | A fifth of the budget each, as above |
| Rules | A quarter of `--memory-limit` |
| Alerts and their backlogs | The budget of alerts, [for all tenants together](bugs/undelivered-notifications-are-bounded-per-tenant.md) |
| Maintained summaries | They give way to the others after 20 to 40 s |

## Limits that give 400

A sender drops these samples, so they hold nothing: the size of a request, the number and length of labels, the buckets of a histogram, and the active series and producers of a node, a job or a tenant.
Series become inactive by their time of arrival, whatever the watermark does.

## What remains

A partition whose deltas reach 896 MiB refuses also the writes that the watermark awaits. `POST /api/v1/admin/watermark` ends that, and refuses their samples. The bound was 512 MiB, which left those writes 64 MiB after the newer ones had taken 448. They can need 10 minutes of room, since records are freed once in 5, so they now have 448 too. It cannot rise further while a manifest is one peer message of 1 GiB (`TestFullPartitionAdmitsTheDeltasThatAreAboutToBeTooLate`). No real partition was filled.
