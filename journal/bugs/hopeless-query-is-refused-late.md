# A query that cannot finish got its 503 only at its timeout (fixed)

- **Found by:** a review of the journal (KB36).
- **Showed as:** On an idle node, a query that needed minutes ran until its timeout.
- **Cause:** Only waiting jobs were refused, by an estimate. Each slice of a range was admitted by itself.
- **Rejected:** Refusing by the estimate. It assumes a scrape interval and no churn, so it can be 100 times too high.
- **Fix:** `work.Progress` extrapolates a job's own speed. Window kernels, shards, slices of a range or of the fallback engine, and the parts of a split scan for tiles report to it.
  After 250 ms, or 1/32 of the remaining time, a job is refused if it needs over twice that time. The observation grows with the timeout, because the first series may be much denser than the others.
- **What is a limit:** a query that can still finish at time t may lose its cores, or a peer, just after t. Until t the two histories are equal, and one demands an answer. So some 503s must come at the timeout.
- **What remains:** a query that needs between one and two timeouts. A scan for tiles, which is sized to about 3 s a core and whose result is kept, is judged only when it ends.
- **Test:** `TestQueryThatCannotFinishIsRefusedBeforeItsTimeout` in internal/query, and the same on a real node in test/guards.
- **The first input:** The test on a real node has eight rows and a timeout of 5 s, so that a busy machine cannot reach the timeout first. Its first input, one row and 2 s, needs 6 s, and was refused after 0.27 s in three of three runs.
- **Between one and two timeouts:** The speed is judged again at each report. By that rule, a query of constant speed that needs 1.5 timeouts is refused after half a timeout, and one that needs 1.2 after 0.8. An earlier refusal would also meet queries whose later series are cheaper.
