# Import, deletion and the retention edge

## Import

Shipping finished blocks would be fastest, but series IDs come from each partition's log, and every replica would need the files at one log index. So an import sends backup pages through the write path, which already deduplicates. Resuming is then only an optimization. Imported samples are sealed apart from live ones, and compaction groups blocks by time instead of by age, or one block would span from the import to the present.

48 million samples of a Prometheus block, one node limited to 4 cores on a loaded machine, single runs: 33 to 40 s and 101 to 138 CPU-seconds. A quarter of the profile was a search of the blocks for each sample. With one search per batch (4c9d679): 32 s and 82 CPU-seconds.

## Deletion

| Option | Outcome |
|---|---|
| A tombstone hides a time range for good | Not built: importing the range again, the usual next step, would lose acknowledged samples |
| Rewrite blocks when the command is applied | Not built: it stalls the log, and older epochs must still show the samples |
| A tombstone applies to the sources that precede it | Chosen. A deletion freezes the head, and each block records how many deletions it does not need |

Caches learn of both from the history generation. It is an epoch number, not a counter, so the maximum over partitions can be compared with the epoch of a cached result. Samples that arrive over 10 minutes late are tracked by metric, because recording rules write such samples all the time.

## A skipped barrier

A partition that missed a barrier served that epoch with the next barrier's retention cutoff, and so with fewer samples than the others. Carrying the cutoff in every read would give the exact answer, but changes every read message. Instead the store knows that the cutoff lies between those of the two neighbors, and refuses a read only if it meets a sample between them.
