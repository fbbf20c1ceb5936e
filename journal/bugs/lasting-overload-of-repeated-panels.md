# Repeated panels beyond the capacity timed out (partly fixed)

- **Found by:** a load run.
- **How it showed:** `panedb loadgen cluster --workload kubernetes --hosts 2000 --panels 10000 --node-option summary-memory=4MiB --node-cores 2 --history 15m --bulk-history`, with all processes on four shared cores. Two thirds of the queries ran until the client's timeout of 30 s, for as long as the load lasted.
- **Cause:** Goroutine dumps showed about 1,800 reads that waited for scans. Their admission divides a read's cost by three times the number of reads that share its window function, so it predicted under 8 s for waits of 30 s, and almost never refused. Those scans also bypass the nodes' queues.
- **Failed attempts:** [Shorter limits for that prediction](../cold-start-order.md#a-lasting-overload), twice: with 8 s it still refused nothing. A test of the oldest waiting read refused short reads beside one slow read.
- **Fix:** The owner measures the waits, by tenant and cost tier. If 32 reads have waited 10 s, and that has lasted a minute, the reads of new queries get 503. A query that has already waited 3 s goes on, so that its earlier scans are not wasted. The minute spares a cold start, whose shared scans end their own overload.
- **Tests:** `TestLastingOverloadRefusesNewQueriesAtOnce` and `TestLongQueueWithShortWaitsRefusesNothing`.

| One run each, on a machine whose load varied | Before | After |
|---|---|---|
| Answered, of the queries that began from 90 to 150 s | 6,807 | 18,541 |
| Refused | 606 | 19,539 |
| Timed out | 16,386 | 2,108 |
| Write p99, s | 18.2 | 6.7 |
| Watermark age p99, s | 45 | 65 |
| Step to page, median of 9 and of 14, s | 96 | 74 |

With 6,000 panels the timeouts end after two minutes in both builds. Two runs without the fix and two with versions of it missed 11%, 24%, 20% and 20% of their queries, which shows no difference.

## Pages

The shared scans of panels were reserved work, and so took turns with the rules. They now go through the nodes' queues while new queries are being refused (`TestSharedScansAreNotReservedDuringALastingOverload`).

One node on one core had 400 hosts, 7,000 panels and `--summary-memory 1MiB`, with 90 s of warm-up and 80 measured seconds. The builds alternated.

| Two runs each | Before | After |
|---|---|---|
| Publication to page, median of 5 or 6, s | 4.5 and 18.0 | 0.8 and 0.7 |
| The slowest of them, s | 19.5 and 69.3 | 4.5 and 1.3 |
| Write p99, s | 3.4 and 3.5 | 5.4 and 2.4 |
| Queries refused or timed out | 61% and 57% | 68% and 61% |

## A regression that did not repeat

Three runs on shared cores had suggested that release 518354f misses more queries near saturation than 4df59eb. With 3,000 panels and a core for the node alone, three alternating runs missed 26, 506 and 0 of 12,000 queries on 4df59eb, and 0, 0 and 732 on 518354f. The node used 0.8 to 1.0 cores in all six, so the machine's speed decides the result.

## Open

- In the first minute queries still time out (`TestFirstMinuteOfAnOverloadAdmitsHopelessReads`), and later about 5% do.
- A node's queue refuses the final operators of some queries after their scans, up to 29 s late.
- Writes take seconds.
