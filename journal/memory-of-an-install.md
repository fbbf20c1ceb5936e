# The memory of a restore by files

A review suspected that an install exceeds `--memory-limit`: `prepareInstall` opens each staged checkpoint outside the memory budget, up to eight at a time.

A backup of 1.5 million series and 94 million samples (180 MiB, 8 partitions; `panedb loadgen run --hosts 3000 --history 20m --bulk-history`) was restored from a directory into one node. Its anonymous memory was read every 20 ms, until 5 s after the command. One run each:

| `--memory-limit` | Checkpoints open at once | Peak, MiB | At the end, MiB |
|---|---|---|---|
| 256 MiB | 1 | 94 | 94 |
| 512 MiB | 1 | 101 | 90 |
| 4 GiB | 8 | 109 | 109 |

The peak is at most 12 MiB above what the installed partitions take anyway, since the index and the blocks are mapped files. So nothing was changed. A backup with many pairs or OTLP deltas has more state on the heap, and was not measured.
