# Thresholds and the rules that use them

The other entries give the options and measurements of each design. This one collects the values that were chosen, and how they act together. The constants in the code take precedence.

## Writes

1. The receiving node sends each leader series hashes, timestamps and values (`internal/ingest/peer.go`).
2. The leader proposes one command per partition (`internal/partition/command.go`), and meanwhile asks for the labels of unknown series.
3. Every replica decides the sender, then duplicates, conflicts and lateness.

Near a series limit, each leader admits a twelfth of the free series per commit.

Senders that differ only in a `--replica-label` (`prometheus_replica`, `__replica__`) are one source. The label is dropped, and each series elects its first sender. Another takes over with a sample 6 s newer than the elected sender's missing one, so the gap is at most two intervals (30 s at 15 s), or 6 s more with an interval of up to 12 s. To keep that bound, a series passes once to a standby that scrapes up to 6 s later. Backlogs fill each other's gaps. With intervals over 26 s, a new series can start with one extra sample.

## Epochs

| Step | Action | Timeout |
|---|---|---|
| Open | The metadata log commits the next number, watermark, lateness window and retention cutoff | |
| Barriers | Each leader appends one. Epoch e ends at the first numbered e or higher | 3 s |
| Advance | Owners advance their summaries | 10 s |
| Publish | The metadata log commits the epoch | |

The waits only save latency: a query that needs a missing barrier waits, then is refused.

There is no cache or lease (P2). Each query asks the coordinator for the epoch, and the other metadata voters for their leader, term and membership. Unless a majority agrees, the coordinator runs a Raft `ReadIndex`. Meanwhile the query runs at the newest known epoch, and again if that was stale.

The coordinator serves only epochs that it opened within 25 s, by its monotonic clock (I3).

Every 500 ms (250 ms while a pane closes, and at least 1 ms per node), each node gets a directive and returns a report. Directives state goals, so they can be lost or repeated. A silent node is not awaited after 700 ms, and is unreachable after 2 s. One that averages over 100 ms, unlike most, gives up its leaderships. Among up to 10 nodes it keeps them if the others would then use over two thirds of their cores.

These rules affect freshness, never correctness. The **clock** is the lower median of the nodes' clocks.

Partitions learn each producer's scrape interval and size. A scrape is complete when it is as large as the previous one, or after 5 s. A pane closes when the clock has passed it and 99.9% of producers have finished it, ignoring those that are 6 s overdue, 10 s behind the median, behind the watermark, or signed off with stale markers. So the watermark stays within 30 s of the clock however many stall.

Each barrier also records how far each producer is complete, stopping at missing or partial scrapes of a backlog. [Rules](../docs/rules.md) wait on that. A gap times out after about twice the delay behind it, at most 95 s. Outages do not count toward these timeouts.

## Replication

Commands wait for a flush: none on an idle node or at 512 KiB, otherwise up to 40 ms, or 25 ms under load. Barriers never wait. A flush is one frame per peer and one fsync per node, whatever the number of groups. Heartbeats have their own connection.

| Bound | Value |
|---|---|
| Unapplied commands; then `replication-overloaded` | 32 MiB a group; 256 MiB a node, or 1/16 of the memory budget |
| Cached entries, and those in flight | 4 MiB a group, or 1/1,024 of the budget; 4 MiB in flight a peer |
| Unapplied entries on a follower | 64 MiB a group |
| Log size | Checkpoints are forced from 3 GiB; writes are refused at 8 GiB |
| Snapshot transfers | 3 and 256 MiB/s, each way |
| Election timeout; heartbeat | 1.3 to 1.9 s; 0.2 s |

## Cells

A cell is the mergeable state of one group at one step.

| Merge function | Bytes | State | A late sample |
|---|---|---|---|
| sum, avg | 20 | An exact sum, wider if necessary, and a count | Retracts old points, adds new ones |
| count, group | 4 | A count | The same |
| rows | 12 | The value, and a count that detects duplicate label sets | The same |
| sketch | 24, plus 8 per bucket | 36 buckets per power of two; error at most 1% | The same |
| min, max | 12 | The extreme and a count | Recomputes the cell if the extreme was retracted |
| topk, bottomk | 32, plus 64 per series | K series | Recomputes it if a member falls below the former K-th |

Sums are rounded once, and a zero sum is `+0`. `min` and `max` ignore NaN unless all values are NaN. `topk` and `bottomk` rank NaN last, and sketches first. Sum cells also hold native histograms, at the coarsest schema; if they mix with floats, zero thresholds or custom buckets, the query reads raw samples.

## Tiles

A tile holds up to 32 aligned panes of one summary, with rows only for the groups that occur in them. Any step of whole seconds is a pane width, if the range starts on a multiple of it. An instant query on a multiple of 15 s uses that width.

A read takes what existing tiles cover, also those of a [more general summary](../docs/placement.md#candidates). The owner filters, merges and rounds, so only floats travel. A caller that holds earlier steps gets only the changed rows. The missing panes are computed, and stay even if the query times out:

- Costs form four tiers, with bounds of 4 ms, 64 ms and 1 s. An owner runs one scan per tier at a time, so no read waits for a far larger one.
- A scan takes the waiting reads of its metrics, up to 6 s of work, so batches grow with the load. Its tiles then advance through the epochs of those reads.
- A read of over 30 CPU-seconds or 256 MiB takes several scans, newest panes first.
- Query shapes take turns. If the scans ahead of a read need over 20 s, or the query's timeout, it gets 503 `query-overload` at once. Rules have separate scans, and are never refused.

Unread tiles outside the plan stay until their memory has cost as much as their scan: 40 s to 15 minutes. Over `--summary-memory`, an owner drops summaries outside the plan, then tiles older than the plan retains, then the least valuable placements.

## Advances

At each epoch an owner pulls all new panes and corrections with one request per node. A node waits up to 100 ms to join the owners' requests into one scan. Each summary changes atomically, and its last 3 to 12 epochs stay readable.

| Event | Effect |
|---|---|
| A late sample of any age | Corrects its cells |
| Correcting would cost more than recomputing | The affected panes are recomputed once |
| Retention hides samples | The panes that read them are dropped |
| An import or deletion | All tiles are dropped |
| The summary's epoch has expired, or the node restarted | The last 10 minutes are dropped. Older, **settled** tiles stay, unless their metric has since received a sample that late |
| The owner is behind | A read under 64 ms rebuilds after 250 ms plus 100 times its cost, unless the node is overloaded. Others wait, for at most about 15 s while advances take over 5 s |
| The owner is dead, or silent for 4 s | The next owner takes over. Every 90 s it has copied the live summaries that cost over 64 ms and are cheap to keep |
| An owner starts, joins or drains | The new owner copies the live tiles. After a start, the previous one serves them until then |

Every 30 s, new settled tiles of the plan are written to `tiles/` in the data directory. Damaged, foreign and outdated files are ignored, and the directory can be deleted at any time.

```
file = version(1 byte: 1) text(cluster ID) summary uvarint(epoch) table uint64(XXH3 of all before)
```

- Copies take at most a third of `--summary-memory`, and omit summaries over 256 MiB. An overloaded owner gives its successor none.
- Overwritten cells do not count against `--summary-memory`. After a burst of late samples they can reach twice the live tail.

## Rebuilds

Batched rules, steps off the grid, and first or one-`instance` reads under 5 ms keep no tiles. Repeated ones keep their series bindings, and small concurrent ones share a fan-out.

Every fan-out uses exactly one reply per partition, from the leaders, through a [merge tree](../docs/scaling.md) above 40 nodes. A read that pins `instance` asks only its partitions, locally if possible. Each node admits the work through its one queue, and reserves tables from its memory budget. A table over half of `--query-max-memory` gives 422 `query-memory-limit`.

Other replicas are asked if a node refuses the connection, lacks the epoch's barrier for 100 ms, or misses a probe for 400 ms. A light read or an advance is also hedged if one node takes far longer, except under overload. Once every replica of a partition has failed for 10 s, the read gets 503 `partitions-unavailable`.

## Owners

All reads of a metric go to one owner, chosen by rendezvous hashing among the live nodes that are not draining. That node sees every read that could share a summary or a scan, so it plans alone, and no plan is replicated. When a node leaves or joins, only its metrics move, and their [tiles are copied](../docs/summaries.md#advances).

Summaries of single series are large, so they are hashed by their window too. For the others, each further 8 owners split the windows of a metric over one more node. A large cluster has at most 32 [dedicated owners](../docs/scaling.md), because each calls every node at each epoch.

The hash ignores size, so one owner of three can hold most tiles. `nodes` in the status shows each node's bytes and load.

## Demands and candidates

A **demand** is the reads of one summary on one grid: a pane width and a range. It is planned from its second refresh, or its third if it reads over 10 minutes. A reader that holds its settled steps needs only those 10 minutes, and one of settled steps alone needs none. A demand ends after 50 s, or three of its intervals, without a read.

Batched rules and reads off the grid are priced, but get no summary: a rule's rebuild is the same work as a pane close.

| Candidate | For `sum by (code) (rate(x{service="a"}[5m]))` |
|---|---|
| The summary itself | |
| With matchers lifted, a threshold removed, or a window cut into panes | `sum by (code, service) (rate(x[5m]))` |
| **Wide**: also grouped by labels that other reads of the metric use, while that adds no group, or leaves 2,000 or 200 series per group | `sum by (code, service, zone) (rate(x[5m]))` |
| A candidate of another demand, or existing tiles, that roll up to one of these | |

Sizes come from a uniform sample of 4,096 series of the metric, read from the indexes of all partitions and renewed within 10 minutes. A threshold is assumed to pass 2% of the rows. Existing tiles give the bytes, and replace an estimate that is off by a factor of 3.

## Prices

Prices are in cores. They come from [counted work](counted-work.md), so the load of the machines changes no decision.

| Part | Price |
|---|---|
| Rebuilt | Read rate times the cost of a scan |
| Maintained | Pane closes, reads of tiles, and a fixed 0.5 ms per 15 s |
| A metric's scan at each pane close | Divided among its demands |
| Memory | 0.2 cores per GiB, more if the budget binds |
| Latency | A read over 3 ms pays twice the excess, up to an excess of 25 ms |
| Missing tiles | Their scan, spread over 10 minutes |
| Future reads | A wide summary costs a quarter less |

Corrections are not predicted. The status includes them once they have been counted.

## Plans

| When | Decision |
|---|---|
| Reads wait for a scan | Which summaries it computes. A shared one must repay its extra cost within 2 minutes |
| A demand has repeated, and every 15 s | Which summaries are live. Planning pauses for 200 times its duration, within 1 to 15 s |

Both are facility location with a knapsack constraint. The solver adds candidates by gain per byte and drops those that stop paying. It repeats that under a price per byte, bisected until the budget is met, and then tries to split shared members and to force in large ones.

Members are priced 15% lower and newcomers 15% higher, and a wholly different plan must save 2.5%. New summaries fill 90% of the budget, and may grow to all of it. A new panel that no shared summary covers costs one flip, and its end another.

`lowerBound` is a Lagrangian relaxation over the same candidates and prices. It says how good the search is, not the prices. `go test ./internal/placement/solver` checks the solver against it and against brute force, and `test/placement` flips a cluster through a late burst and a killed owner, and checks every answer.

## Maintained answers

The final operators of a repeated or large query become a graph, in which equal subexpressions of panels and rules share nodes. The bytes never differ.

| Kept | Saves |
|---|---|
| The result | Steps older than 10 minutes, while the summaries confirm them. The stored points of a recorded name are read once |
| Each node's label mappings and last 10 minutes | All but new series, new steps and changed groups |

Each stays while its saving per byte exceeds the [summaries' price](../docs/placement.md), within half of `--summary-memory`, and until three refreshes are missed. `rebuild-all` keeps neither. Answers of over 8,192 rows compute a new pane before its publication, delaying it at most 2 s.

## Rules

Rules over one metric share a node and its scans, and a query if only their thresholds differ. Beyond half of that node's budget they spread over up to 16 nodes. A node evaluates its rules as one batch. One that takes over 5 s a step is split into parts that run independently, repeatedly, so a slow rule soon delays only rules over the same series.

State is saved in `panedb_alert_active_since_seconds` and `panedb_rule_evaluated`, whose value counts the steps that may be undelivered. A dead node's rules move and continue from it. A node sends no rule's alerts after 5 s without a coordinator.

Points are stored every 5 minutes, once late samples cannot change them; `panedb_rule_stored` marks that boundary. Storing gives way to queries until 15 minutes are due. Newer points are computed at the query's epoch. Those steps are rewritten to the rule's expression, with its matchers pushed down, and maintained like any other.

## The load generator

At full size with no checks, against a loopback server that discards its input; one run each on a shared AMD EPYC (Zen 5) virtual machine.

| Fleet | Live cores | History, samples per CPU-second | Request bytes per sample |
|---|---|---|---|
| Moraine | 0.62 | 7.1 million | 30 |
| Kubernetes | 0.7 | 4.6 million | 55 |

`--bulk-history` sends 4 minutes of each series at once, in order, at 9 to 11 bytes per sample.
