# A query that cannot finish may get its 503 only at its timeout (open)

- **Found by:** a review of the journal (KB36).
- **Shows as:** Of 1,200 expensive queries in 30 s on two cores, 198 were answered, 1,001 refused (p99 29 ms, at most 6 s), and one reached its client's timeout. On an idle node, a query that needs minutes runs until its timeout.
- **Cause:** Only waiting jobs are refused, by a prediction. Reads that share scans may wait 30 s, which is also the usual timeout of a client, and each slice of a range is admitted by itself.
- **Fix:** None tried. A job's cost is only an estimate, so refusing one that could start at once would refuse queries that can finish.
- **Test:** `TestQueryThatCannotFinishIsRefusedOnlyAtItsTimeout` in test/known, an expected failure.
