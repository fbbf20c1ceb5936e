# Balancing disk use

**Problem.** After growth from three nodes to nine, the old nodes held three times as much. A run with 105,000 series showed two causes:

| | Old nodes | New nodes |
|---|---|---|
| Active series | 32,500 to 34,600 | 35,100 to 35,600 |
| Replicas | 36 or 37 | 13 or 14 |
| Write-ahead log | 231 MiB | 3 or 4 MiB |

The planner moved the partitions with the most active series, since that takes the fewest moves. Wherever history is not proportional to today's series, as after churn or an import, disk use follows the replica count. The log is bounded, and evens out as the new nodes write theirs, so it is left alone.

**Decision.** A move must lower the sum of the nodes' squared series and squared bytes, with both scaled to the same total. One objective cannot oscillate, as two separate balancers could. Adding bytes to the series, as one number, would balance only their sum.

`TestGrowthBalancesSeriesAndDisk` simulates that growth with 64 partitions and exponential series counts. Each cell has the worst of 100 seeds for the ratio of the highest to the lowest disk use, the worst for the highest series count over the mean, and the mean number of moves.

| Weight of bytes | Equal history | Unrelated history | Proportional history |
|---|---|---|---|
| 0, as before | 6.00, 1.13, 69 | 13.38, 1.13, 70 | 1.31, 1.13, 69 |
| 0.5 | 1.71, 1.13, 121 | 1.31, 1.17, 85 | 1.24, 1.11, 70 |
| 0.7 | 1.37, 1.14, 129 | 1.21, 1.14, 86 | 1.22, 1.10, 70 |
| **1** | 1.26, 1.18, 135 | 1.22, 1.14, 87 | 1.17, 1.08, 71 |

Equal history needs 128 moves. A tolerance on the sum of both terms, instead of on the larger, gave 1.32 in the first cell.

On nine real nodes with 8,600 uneven series and an even history of 9.4 MiB, the ratio fell from 3.4 (1.7 to 5.8 MiB) to 1.4 (2.7 to 3.8 MiB), in one run each.

In a young cluster, file sizes mostly show which partitions have taken their first checkpoint. So bytes have their full weight only from 2 KiB per active series (`TestFirstCheckpointsMoveNoReplica`).
