# Tenants: writes, engines, limits and fairness

[The keys](tenant-keys.md) had the tenant already. This records the decisions of the feature itself. Unless a figure is given, an option
was rejected by reasoning and not built.

## Binding a write

A remote write key is hashed in place in the request body. The plan was to append the hidden label in `BindKey`, and to scan every
client's key for that label. That copies each key of a tenant, and makes clusters without tenants pay for the scan.

Instead the hash of a stored key is a function of the tenant and of the XXH3 hash of the client's bytes. The batch keeps the client's bytes, so
validation, error texts, `extra_label` and the eviction of buffers needed no change. The label is appended only when a leader asks for
the key of a new series. A client that sends the label gets the plain hash of those bytes, finds no series, and fails validation.

The first function, in commit 6af5ae5b, was `x XOR xxh3(tenant)`, which costs nothing. But XXH3 is not cryptographic, so a tenant that can choose `x`
could write into any other's series. It is now `AES(x XOR mask) XOR x`, which is one-way, takes about 17 ns more per sample (`BenchmarkSumKey`), and which `anonymous` skips; see
[what followed](tenants-independent-test.md#hashes).

## One engine

The plan was an engine per tenant. Each would have had its own graph and caches, with a memory limit to divide, and a read could have
created one for any name. Graph nodes have the tenant in their IDs, so one graph serves all. Three caches got the tenant in their keys,
and a tenant's engine is a copy of a struct. Only writes create state for a tenant, so only they are limited by `--max-tenants`.

`a|b` makes every selector a view, which reads each tenant's raw samples. Pushing down would need summaries grouped by a label that no
store has, merged across tenants. Such reads are rare, so they get the simple path.

## Limits

| Limit | Rejected | Chosen |
|---|---|---|
| Series | Mimir's division by the number of nodes: series go to partitions by `instance`, so one large target would get a fraction of its limit | The leaders' claims, with the tenant as one more group. Five nodes that race for 100 series admit exactly 100 |
| Rate | The same division: one Prometheus behind a sticky balancer would get 1/N | A whole bucket on each node, which also pays what the others report each second |

A write passes while the bucket is not empty and may overdraw it. A bucket that must hold the whole write refuses a large one for ever.

The groups of `--max-series-per-label-value` are 64-bit hashes in checkpoints. A tenant's groups have a marker and the tenant's hash in
their high bits, so the counts per tenant needed no new format. One in 4,096 anonymous groups has the marker by chance, and is then missing
from the usage of `anonymous`.

## Fairness

Scaling a job's tag by its tenant's number of shapes would have changed the order in clusters without tenants, and jobs queued before the
victim arrived would have kept their low tags. So tags order the jobs within a tenant as before, and the lists are merged by each tenant's
virtual time, only while two tenants have jobs. With 100 shapes against 4, the test's tenants get equal work within 10%.

That queue was not enough. Three one-core nodes held two tenants of 1,000 hosts, and one sent 150 never-repeated fleet-wide queries a second
(`loadgen cluster --tenants 2 --scenario overload --expensive-rate 150`). The other sent one new query a second, which takes 25 to 50 ms without the flood.
Each row is one run on a shared machine, with the medians of its 15 s periods:

| Variant | Medians | Worst |
|---|---|---|
| Only the queue and the owners' backlog know tenants (a flood of 60 s; the others 45 s) | 1.0 to 3.5 s | 10.7 s |
| A tenant can start a scan beside another's, and shared scans are not reserved work | 1.1 to 2.0 s | 8.4 s |
| No scan of a client's read is reserved work | 0.14 to 0.22 s | 0.72 s |

The wrong guess was that the victim waited for a scan slot. Its own short scans were reserved work, and so were the flood's, which put both outside the fair
queue. Whether the extra scan slots are still needed was not measured by itself. Clusters without tenants keep their reserved scans.

## Cost

Moraine with 2,000 hosts and 160 panels on three one-core nodes, one minute each, seeds 1 to 3, alternating, at commit 6af5ae5b and its parent:

| Variant | Cores | Samples of history per CPU-second |
|---|---|---|
| Before | 0.349, 0.365, 0.324 | 671k, 669k, 670k |
| After, no tenants | 0.372, 0.341, 0.389 | 698k, 729k, 711k |
| After, `--tenants 40` | 0.339, 0.323, 0.343 | 631k, 678k, 618k |

A tenant with 95% of the producers was held to half its rate for 7 minutes, and fell 196 s behind. The watermark was at most 29 s old.

## The runtime configuration

It is a document of the coordinator, so that all nodes enforce the same limits. If every start published the node's file, a node with an old
file would bring revoked tokens back. A node therefore records the hash of what it last published, and at its start publishes only a change.

## Wrong guesses

- The query log, placement's status and `/metrics` looked like operators' pages. But a proxy uses the cluster's token for every tenant, so
  each must honour the header.
- `/-/reload` refused a node without `--rules`, which broke the reload of a node that has only a runtime configuration.
