# Three workloads on one generator

## Problem

panedb was tuned against Moraine alone. An independent generator found 8.6 cores where Moraine took 5.3 once clients behaved like Grafana, and saturation on Kubernetes. Our generator could not express either: it had one scrape interval, two series layouts and one instance per target, and its checker knew nothing of recorded names.

## The fleet

The generator is cheap because a request is compressed once, with fixed-width placeholders, and then patched (load-generator.md). A cAdvisor scrape describes 24 pods that are replaced independently, which one template cannot hold.

| Option | Outcome |
|---|---|
| One target per URL, with a template per node | Not built: 5,000 templates, each compiled again at every pod replacement |
| One target per pod and exporter, sharing the URL's instance and timestamp | Chosen: 11 layouts and about 517,000 targets at full size |

A pod's four targets (cAdvisor, probes, kube-state-metrics, application) share one identity, and derive its generation from the scrape number, so joins match across a replacement with no state. Label values became patterns with several fields, for cAdvisor's `id`.

Measured once on 4 shared cores, at full size with churn 2.5, against a server that discards its input: 14.1 million samples/s of history, 4.6 million per CPU-second (Moraine's batches: 8.7), 0.7 cores live, 640 MiB, and 55 request bytes per sample (Moraine: 30). The run had 6 minutes of history; at that rate 70 minutes take 1,200 CPU-seconds.

Simplifications: a successor stays on its predecessor's node, every pod has the same two containers, and replica sets never roll over. Per-pod panels of a whole namespace use `topk`, because the largest has 17,000 pods, and printing them all would measure only JSON.

## The checker

- It used to divide a query by one target label. A join on `(cluster, namespace, pod)` has none, since a pod's name changes. The group key is now the tuple of every label that the query preserves, and a pod's key is its replica set. A fleet-wide per-pod `topk` is thus checked one deployment at a time.
- Substituting a rule's expression for its name would be wrong at a 20 s step, where a selector reads the last point on the 15 s grid. The checker instead evaluates the rule on that grid, adds stale markers and serves the result as series. Matchers on preserved labels are passed to the rule's inputs, so that one namespace's panel reads one namespace.
- kube-prometheus guards joins with `topk by (...) (1, ...)`, which the checker refused because of ties. It now counts each group, and refuses only if a row is dropped.

Against da79500, at 120,000 series with churn 2.5 for 80 s: 48,626 strict points, 875 of them over recorded names, none wrong.

## Scenarios

The `outage` scenario keeps 512 requests in flight within 20 s of event time, so a series' samples can overtake each other. Prometheus has one request in flight per shard, and a refusal stops that shard. The `pause` scenario therefore has a second sender with one worker per queue, and its own ledger, so that it cannot delay the current half.

Recovery used to end with the last slow progress interval, so one slow interval long after an incident counted as a slow recovery. It now ends where the first healthy 30 s begin, by scheduled time.

## Shapes

Of 3,631 public queries, 733 differ in more than names and numbers. Writing literal series for each selector would have needed a second encoder. Rewriting the queries to name Moraine's hosts instead reuses the senders and the checker, and adds hosts that do not match.

The first version gave every host every series, and 15 shapes failed with duplicate matches or label sets. A join's "one" side that matches on no host label now exists once, and a label that `label_replace` overwrites has one value. Values follow only a name's suffix, so a threshold passes nearly all rows or none: about a third of the rule shapes are empty.

## Bulk history

On separate machines, loading was bound by the network: 200 MB/s at 30 bytes per sample. `--bulk-history` used to pack whole scrapes, which saved CPU but few bytes. It now sends each series' labels once per 4 minutes of samples, in rounds that all targets share, so that no sample nears the lateness limit. Templates keep all 8 bytes of a value, so these requests go through a real compressor.

One run each of 500,000 series and 30 minutes, against one node of da79500 on 4 shared cores:

| | Bytes per sample | Million samples per server CPU-second | Per generator CPU-second |
|---|---|---|---|
| Moraine; in bulk | 29.8; 9.3 | 2.2; 3.1 | 8.2; 6.9 |
| Kubernetes; in bulk | 53.8; 10.6 | 1.7; 2.7 | 6.7; 7.2 |

Those bulk runs took no less time: 512 requests of 10,000 samples exceeded the node's write memory, and each round waited for the last `Retry-After`. A bulk request now counts as 8 of `--write-concurrency`.
