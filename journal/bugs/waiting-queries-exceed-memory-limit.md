# Waiting queries take a small node over its memory limit (open)

- **Found by:** overload runs of the load generator, for KB6.
- **Shows as:** A node of 256 MiB with 1,500 panels, `maintain-all` and `--summary-memory=140MiB` peaks at 267 to 290 MiB. Some writes get 503 and are retried.
- **Cause:** About 1,000 queries wait. Their stacks take 30 MB, and the unused parts of spans 40 MB. No account holds either, and no collection frees them.
- **Fix:** None works yet. One run each:

| Attempt | Peak in MiB | Why it was dropped |
|---|---|---|
| Charge the runtime's memory above a tenth of the limit as `other` | 285; 260 with the default share for summaries | All writes were refused for 30 s, and the queries still waited |
| Reserve 96 KiB when a query arrives | 262; 240 with the default share | Nearly every query was refused |
| Both | 239 | Writes fell 24 s behind, and most queries were refused |

Next: bound the number of waiting queries by the memory limit, and let `HeapGuard` evict the caches.

- **Test:** `test/known/scripts/overload/01-waiting-queries-exceed-memory-limit.py`, an expected failure.
