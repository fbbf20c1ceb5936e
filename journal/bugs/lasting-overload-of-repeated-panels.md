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

## Open

- In the first minute queries still time out (`TestFirstMinuteOfAnOverloadAdmitsHopelessReads`), and later about 5% do.
- A node's queue refuses the final operators of some queries after their scans, up to 29 s late.
- Writes and pages are slow. The shared scans of panels are reserved work, as rules are. Taking that from them during a lasting overload was not tried.
