# Series IDs that never run out

## Problem

IDs had 32 bits per partition and were never reused. By calculation, 4 million series of which 30% are replaced per hour use them up in 149 days,
whatever the retention. A build of 7a90b46 whose stores start 100 IDs before the end confirmed what follows: every write with a new series gets 503.
Three more faults lay on the way there:

- Tables by ID grew with the IDs ever used. At 2^32, the slice of a replica's election pages has 268 MB of pointers, which each barrier walks,
  and an index segment with one old and one new series has 16 MB of empty groups.
- After a raise of the retention, the next retirement listed every ID ever used: 16 GB. The model test found it as soon as IDs had gaps.
- A write refers to a series as its ID plus the number of keys. That sum wrapped for the last IDs, and their samples went to another series.

## Options

Only the first was built, so the others have no measurements.

| Design | What must be right | Cost |
|---|---|---|
| **64 bits** | Every holder of an ID is wide enough. The compiler finds all but the explicit conversions | 4 bytes for each ID in memory |
| Reuse of retired IDs | Each cache, tombstone, block, archive, queued command and backup cursor forgets an ID before its reuse. Replicas compact at different times and epochs expire by local clocks, so the log does not know when. "Below the barrier's count" no longer means "exists at the epoch", on which selections and readers rest | Survivors break the runs of new IDs |
| Renumbering at a barrier | The same holders are all translated or dropped at once. Commands in flight need a generation, and 10 minutes of epochs two numberings | A translation in each read of an older file, or a rewrite of all; cold caches |

The last two fail by giving one series the samples of another, in code that runs once in months. With 64 bits an ID still means one series for ever,
so no cache needs an invalidation. The formats hold IDs below 2^63.

## Keeping it small

| Where | How |
|---|---|
| Postings, tombstones, log commands, producers | They were differences or varints already |
| Blocks | Spans and run groups keep 32 bits. Two parallel sections have the high words, and are empty below 2^32 |
| Hash index | The whole ID is XORed into the stored hash. The table takes its fingerprint from the plain hash |
| A segment's ID set | Omits empty groups once they are four fifths. An active segment finds a group by hash, an archive by binary search |
| Head, active series, elections | `sparse.Table`, a hash table of pages. The head's groups shrank from 65,536 to 4,096 IDs, so that an isolated series costs 256 bytes there, not 4 KiB |
| Memtable postings, sort keys of a block | Row numbers of 32 bits |
| Manifest sections | 4 bytes, or an escape value and a uvarint |

The first command of cluster version 3 lifts the limit, so all replicas do so at one index of the log. Until then files have the formats of 7a90b46,
which are the new ones without their last sections, and an upgraded node answers a write whose reference would wrap with a retry.
A node of 7a90b46 still has that fault.

## Measurements

The machine was shared and loaded. Alternating runs differed by 20% even in the generator, which had not changed, and first suggested a loss of that size.
Old and new therefore ran at the same time on one core, so that both met the same noise. Ranges are of three runs; single numbers are one run.

| | 32 bits | 64 bits |
|---|---|---|
| Store, 200 hosts, 8 queues, ns per sample: resolve | 34.5 to 37.6 | 33.2 to 37.0 |
| append | 52.0 to 57.8 | 52.0 to 58.8 |
| seal | 34.3 to 37.1 | 35.9 to 39.9 |
| compact | 40.1 to 47.2 | 41.1 to 48.2 |
| Scan of an hour, ns per series | 415 to 482 | 386 to 483 |
| One host's hour, µs | 35 to 50 | 48 to 51 |
| Block bytes per sample; index bytes per series | 1.168; 34.41 | 1.168; 34.41 |
| Head bytes per series | 94.9 | 95.5 |
| Selection of a large namespace, µs | 112 to 114 | 127 to 143 |
| Apply, wall ns per sample on half a core: plain | 122 to 181 | 122 to 176 |
| a pair | 291 to 484 | 289 to 491 |
| deltas | 701 to 1,137 | 766 to 1,267 |
| Operator, ms per pane: alerts; mix | 87.8; 219 | 92.1; 225 |
| Operator's layouts and selections for 470,000 series, MB: alerts; mix | 4.6; 15.0 | 7.9; 19.9 |
| The same under churn, bytes per pod | 221 to 396 | 268 to 443 |
| Operator, seven cold instant queries, best of three | 100% | 88% to 106% |

So the change is not free. The store's write path costs about 1% more, mostly in seals. The operator's caches grow by 7 to 10 bytes per series of a
partition, because shards list IDs and runs have doubled. Narrow lists there would need an expansion in every scan; that was not tried.

With `-id-gap 1000000007`, each 500 series are a billion IDs from the next, a state that 32 bits could not reach. One run against dense IDs: append 39 to 42 ns,
resolve 16 to 21, seal 33 to 38, 3% more bytes in the oldest block and 5% in the index. The gaps force extra checkpoints, which these figures include.

## Tests

A small ID space would test no 64-bit code. The tests instead skip IDs, so that the low 32 bits wrap and repeat.

- `TestRandomHistoriesMatchTheModel/wide_ids_*`: restarts, compactions, resends, retention and both kinds of deletion, from legacy files on.
- `TestAnswersDoNotDependOnTheWidthOfSeriesIDs`: active series, pairs, deltas, instruments and producers, through checkpoints.
- `TestPartitionWithoutSeriesIDsContinuesAfterTheUpgrade`: real processes, from that build of 7a90b46, through a rollback, kills, lost blocks, deletions and a backup.
- `GOFLAGS=-tags=seriesidgaps` makes every store wrap in each epoch with new series. The short tests of operator, summary, query, ingest, backup and the packages of rules that use a store
  passed so once. One test of partition fails with it, because it assumes consecutive IDs. The short tests of test/dataadmin passed once on
  such a binary, which also had a [limit](bugs/many-replicas-exhaust-mappings.md) of two mapped files.
