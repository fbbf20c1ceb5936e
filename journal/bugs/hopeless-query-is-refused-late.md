# A query that cannot finish may get its 503 only at its timeout (open)

- **Found by:** a review of the journal (KB36).
- **Shows as:** Of 1,200 expensive queries in 30 s on two cores, 198 were answered, 1,001 refused (p99 29 ms, at most 6 s), and one reached its client's timeout. On an idle node, a query that needs minutes runs until its timeout.
- **Cause:** Only waiting jobs are refused, by a prediction. Reads that share scans may wait 30 s, which is also the usual timeout of a client, and each slice of a range is admitted by itself.
- **Fix:** None tried. A job's cost is only an estimate, so refusing one that could start at once would refuse queries that can finish.
- **What is a limit:** a query that can still finish at time t may lose its cores, or a peer, just after t. Until t the two histories are equal, and one demands an answer. So some 503s must come at the timeout.
- **What is not:** the test's query needs far more CPU than its timeout on an idle node, which its own progress would show. That needs progress reports from the window kernels,
  on partitions too, and from the fallback engine. They were not built.
- **Test:** `TestQueryThatCannotFinishIsRefusedOnlyAtItsTimeout` in test/known, an expected failure.
