# Waiting queries took a small node over its memory limit

- **Found by:** overload runs of the load generator, for KB6 (overload/01).
- **Showed as:** A node of 256 MiB on two cores peaked at 267 to 295 MiB, refused most queries, and gave writes 503. It ran with `--placement=maintain-all --summary-memory=140MiB`, under `panedb loadgen --workload=moraine --hosts=600 --panels=1500 --history=12m`.
- **Cause:** About 1,000 queries waited, with 30 MB of stacks and all of the node's connections. The unused parts of spans took 40 MB. No account held either, and no collection frees them, so summaries kept memory that was not there.
- **Fix:** A node has at most one query in progress per MiB of its limit, and refuses the next at once. Caches and summaries give way to the measured overhead of the runtime above 5% of the limit; it refuses no request. Each alone failed:

| Attempt | Peak in MiB | Result |
|---|---|---|
| Charge the runtime's memory above a tenth of the limit as `other` | 285 | All writes were refused for 30 s, and the queries still waited |
| Reserve 96 KiB when a query arrives | 262 | Nearly every query was refused |
| Both | 239 | Writes fell 24 s behind, and most queries were refused |
| Only a bound of 128 or 256 queries | 258, 256 | Nearly every query was refused, and writes fell behind |
| Only give way to the overhead | 278 | Writes fell 15 s behind |
| Give way, with a bound of 512 | 239, 253 | Too near the limit |
| Give way, with a bound of 256 (the fix) | 228, 232, 241, 247 | Writes kept up, with 30 retries in one run; 15 to 31% of the queries were refused in the three runs that counted them |

- **Test:** `TestWaitingQueriesLeaveConnectionsToWrites` in test/limits, `TestMemoryLimitBoundsQueriesInProgress` in internal/api, `TestOverheadEvictsCachesAndRefusesNoRequest` in internal/budget, `TestSummariesGiveWayToRuntimeOverheadAtOnce` in internal/summary.
- **Cost:** A full node keeps fewer summaries and cached tiles. Queries that wait for `min_watermark` count. At first one client could take the whole bound until their timeout (found by reading); now they leave a quarter (`TestQueriesThatWaitForTheWatermarkLeaveCapacityToOthers`). With 500 or 1,200 panels and default settings, the same node refused no query, before or after.
