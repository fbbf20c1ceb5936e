# The tenant in the keys

## Problem

Teams are to share a cluster, and each must see exactly what a private cluster would show. One cache key without the tenant is a leak. Tiles are about to be stored on disk, where a wrong key would last, so the keys come before the feature. [Tenants](tenants.md) has the decisions of the feature.

## Options

| Option | Verdict |
|---|---|
| Add a matcher to each query | No. `liftMatchers` and `reduceMatchers` remove matchers to share tiles and scans, and a visible label changes vector matching and `absent` |
| Partitions for each tenant | No. It multiplies the Raft groups |
| A hidden label `__tenant__` | No. Earlier releases accept that name from clients, so stored series would change their owner at the upgrade. It also sorts into the middle of a key |
| A hidden label `\xfftenant` | Chosen |

The name is not valid UTF-8. Every release refuses to create a series with such a label, so nothing stored collides with it, and `__tenant__` stays an ordinary label. It sorts after every valid name: a writer appends it to the client's bytes, and a reader drops the last label. A matcher or a grouping that names it finds no such label.

`anonymous` has no label, adds 0 to the hashes of metrics and producers, and has no bytes on the wire. Another tenant is written after an overlong varint, which no encoder produces. So fingerprints, files and messages are as before, with no new version. The zero value of the type is none of these: a reader refuses it, and so does the decoder of a peer.

For `anonymous`, a selection costs one more lookup of a label name in each index part. It adds a matcher only in a part that has the label.

## Caches

| Cache | Has the tenant through |
|---|---|
| Selections, late changes, layouts (shards, bindings, lookaheads, digests), input gaps | `store.InstanceID` |
| Family states and their group dictionaries | `stateKey.tenant` |
| Compiled expressions, descriptors, tiles and their files and copies, views, rule cells, reply dictionaries, profiles, demands | `Fingerprint` |
| Families of tiles, shared fills, owners' shards | `Family` and `scanKey`; `Derive` and `rollsUpTo` also compare tenants |
| Graph nodes, answers and candidates | `NodeID` |
| Statistics and calibrations of placement | The key of a population |
| Change epochs of a metric | The hash of the metric; `QualifyName` in replies |
| Plans, levels, delta names, restricted texts | `tenantKey`; a restricted text is a function of the text alone |
| Syntax trees, regular expressions | Not needed: they are functions of a text |

One evaluation may carry summaries of several tenants, as an advance does. The node that serves it opens readers for each in turn.

## Shared bounds

An import or a deletion invalidates results by partition, and `GetOldestTime` covers all tenants. Both cost only time, and `explain` was thought to show prices that depend on them.

A later test on a real node did not confirm that. Six queries had exactly the same `rebuildCpu` and `countedCpu` with and without another tenant's older sample, import or deletion under the same metric name.
The estimate of a rebuild ignores the oldest time, and rewrites are now listed by tenant and metric. The test had 50 series in the head, and no sealed block.

What `explain` does show is the shared `--summary-memory`: a panel that a private cluster maintains gets the reason that its bytes "save more elsewhere" when another tenant's summary takes them.
`TestExplanationShowsThatAnotherTenantUsesTheSummaryMemory` in `internal/placement` is its expected failure. No fix was tried.
