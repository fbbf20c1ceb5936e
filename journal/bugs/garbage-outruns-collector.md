# Garbage outran the collector on an overloaded machine

- **Found by:** a review of the journal (KB7), and `test/limits` in CI.
- **Showed as:** Nodes of 256 MiB peaked at 283 MiB under 100 unread answers, and at 261 under generated queries. Six nodes with `GOMAXPROCS=64` and two busy loops on four cores repeat the first.
- **Cause:** One collection took 80 to 200 ms while its threads were descheduled, and the heap grew from 156 to 232 MiB meanwhile. `HeapGuard` only refused reads. A refused query tries shorter slices, and each table allocates 256 groups before it reserves, so refusals did not slow the allocation. The guard also ignored the size of the request, and the copy of a maintained answer's settled steps was not reserved. `heapGoalFactor` plays no part: the soft limit sets the goal.
- **Fix:** A read that finds no room waits for a collection that also returns the pages, and is refused only after it. The copy is reserved. Reads that were granted together still allocate up to 30 MiB afterwards, so the soft limit and the guard moved from 80 and 85% to 75 and 80%.

| Peak in MiB, in that set-up | Runs | Range |
|---|---|---|
| Before | 12 | 226 to 261 |
| Waiting, and the reservation | 6 | 209 to 240 |
| Also the lower thresholds | 12 | 188 to 234 |

- **Test:** `TestHeapGuardStopsReadsThatOutrunTheCollector` in internal/budget; `TestNodeStaysWithinItsMemoryLimit`.
- **Cost:** Above 80%, reads and the evaluation workers that serve them pause for a collection, at most once per 5% of the limit that is allocated. A node whose live heap is over about half of the limit collects more often. Not measured.
