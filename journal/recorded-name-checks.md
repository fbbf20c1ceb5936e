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
| Partitions note clients' samples under recorded names, and report them with the barrier | Not built. Each replica would look up the metric of every sample, the notes need a manifest section, and a name that a reload adds needs the search anyway |
| Read one name's postings, and each series' newest time instead of its samples; one fan-out for all names | Built. From 2.27 to 1.46 CPU-seconds a minute, on one node with 12,000 Kubernetes hosts and their panels (one run each) |
| Also search a range once, and at later epochs only list the late samples of the name | Chosen. The store already logs those by metric |
