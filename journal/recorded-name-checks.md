# Checking a recorded name at the query's epoch

## The problem

A [rewritten query](recorded-names.md) reads only the series that it selects. It differs from the recorded name if the rule
fails on other series, or if a client writes under the name. Probes wrote both as markers after each pane, so until then an
answer could be wrong. A marker could be revoked only once, because the store keeps the first value: a step that late
samples broke, repaired and broke again stayed repaired. A client's sample that settled between two probes was never seen.

## Options

| Option | Outcome |
|---|---|
| Versioned markers | Not built: it fixes the revocation, not the delay |
| Mark the name on the write path | Not built: it costs every sample, and a barrier can pass between the marker and the sample |
| Put the risks into each rewritten query | Not built: every panel of one pod would read every partition |
| One check per name, node and epoch | Chosen. It is an ordinary range query, so its summaries are maintained |

Markers now describe only settled steps, and are never revoked. The recorder searches a range for clients' samples and
writes `panedb_rule_checked` before it stores that range. It then waits until every node's cached markers have expired, or
a reader would take the new points for a client's. That delays storing by up to two panes, and saves a marker read per epoch.

The engine finds failed steps by bisection, which is about 120 queries of the whole rule per epoch if all fail. The common
failure, a duplicate on the one side of a join, therefore has a proof: it fails exactly where the other side is not empty.

## Cost

Kubernetes with 4,000 hosts on one node of a shared machine, 300 s, one run each. The probes' counted cost fell from
1.7 to 0.2 s, because they no longer search all names. With 200 panels the shared checks counted under 0.01 s, without
the advances of their summaries.

## Wrong guesses

- **Starting the checks at the publication hides them.** They then compete with that pane's rules: the first query of an
  epoch waited 5 to 40 ms, and up to 160 ms. They now run before the publication, for at most 200 ms.
- **`timestamp()` at steps of 5 minutes finds every sample.** It misses a series that went stale in between. `present_over_time`
  misses stale markers, so the search now [lists names](bugs/recorded-name-hides-stored-samples.md).
- **Reserved reads are fast.** The read of the history generation was a reserved fan-out. In one goroutine profile at full size, 86
  queries waited for it. It is now an ordinary read.
- **The search for names is cheap.** It counted 0.02 s, and took 52 CPU-seconds: 18% of a three-node cluster with panels. Each search sampled the postings of every
  metric name, and then scanned the stored points of its own, in every partition and at every epoch. Queries with `min_watermark` open about eight epochs a pane.

## A cheaper search

| Option | Outcome |
|---|---|
| Partitions note clients' samples under recorded names, and report them with the barrier | Not built then; see below. Each replica would look up the metric of every sample, the notes need a manifest section, and a name that a reload adds needs the search anyway |
| Read one name's postings, and each series' newest time instead of its samples; one fan-out for all names | Built. From 2.27 to 1.46 CPU-seconds a minute, on one node with 12,000 Kubernetes hosts and their panels (one run each) |
| Also search a range once, and at later epochs only list the late samples of the name | In release 67b4063, and since replaced. The store already logs those by metric |

## Reports with the barrier

Listing late samples was still a fan-out from every node at every epoch, so the calls grew with the square of the nodes. Now a
replica keeps the newest time that a client has written under each recorded name, its leader reports that with the barrier, and
the directive that starts the advance carries the merged result. The three objections above fell:

- **No manifest section.** The list of names is local, and identified by a digest. A replica that opens, or gets another list,
  reads the newest stored sample of each name. It need not know who wrote that, since rules store points only in ranges that
  queries no longer search.
- **No search after a reload**, for the same reason.
- **No lookup per sample.** One bit says that a series has another metric.

The result is not committed with the epoch, because the advance needs it earlier. So the search remains where a node has no report:
while versions are mixed, at an epoch that missed a barrier, and at one that is over 32 epochs old. It also confirms a reported
sample, once per pane, since names are compared by a hash of 32 bits. The recorder still searches each name once per 5 minutes.

Where that bit is kept decided the gain. A command has a few samples, so its cost is cache misses:

| Bit | Added CPU-seconds in the profile |
|---|---|
| In a bitmap of its own ("Report clients' samples under recorded names with the barrier") | 0.56, as much as the search (one run of 120 s) |
| Beside the bits of active series, in a pass of its own ("Keep the bits of unwatched series beside those of active ones") | 0.27 (one run of 120 s) |
| There, in the pass that marks active series | 0.06, 0.10, 0.04 |

Kubernetes with 2,000 hosts, its 31 recording rules and its panels, on three nodes. 25 minutes of history, 90 s of warm-up, then
110 s. Both builds ran at the same time on four cores of a shared machine, with three seeds. No answer was wrong.

| | Before | After |
|---|---|---|
| Peer calls for labels and for changes, with those of alerts | 844, 882, 866 | 58, 58, 58 |
| Counted seconds of checks | 2.31, 2.59, 2.72 | 0.02, 0.02, 0.02 |
| CPU-seconds of those calls in the partitions, by the profile | 0.43, 0.52, 0.43 | 0.06, 0.03, 0.01 |
| CPU-seconds of the nodes | 53.9, 50.4, 46.9 | 53.9, 49.1, 45.3 |

**Wrong guess:** that the counted seconds were the gain. They were five times the search's share of the profile. The full size, and
wider clusters, are not measured.

## What recording rules cost besides

In those runs, evaluating the points to store counted 0.6 s, and the probes 0.06 s. Sending the points took 0.15 to 0.18 CPU-seconds
and 3.5% of all allocated bytes, most of that by growing a buffer that the collector had taken from its pool. Sizing it first
lowered the bytes from 1,183, 1,112 and 1,128 MB to 540, 584 and 578 MB for a whole run, and the time to 0.11 to 0.12 s. The column "After"
includes that change. The application of the points on the replicas was not told apart from that of other writes.
