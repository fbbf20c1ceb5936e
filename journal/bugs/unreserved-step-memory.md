# Queries with many steps allocated memory that no account held

- **Found by:** the test of generated queries, with 3,000 queries and the seeds 4 and 5.
- **Showed as:** Nodes with a limit of 256 MiB peaked at up to 271 MiB, with 100 series.
- **Cause:** A tile takes about 70 bytes per pane even without groups, which no estimate of a scan included. A worker's pass was bounded per operator, so a deep expression took that many times 16 MiB. The text of an answer's steps was not reserved. Sketches and sums of histograms were measured only after all steps of a shard (found by reading).
- **Fix:** Estimates and sizes include empty panes, and a read whose panes exceed one scan is rebuilt. The passes of all workers share an eighth of the budget. An expression of over 1,024 operators is joined outside the partitions. Answers reserve their step texts, and growing cells are measured every 65,536 buckets. Garbage can still outrun the collector: one of 22 later runs, on an overloaded machine, reached 261 MiB with 113 MiB live. Also counting fresh reservations in `HeapGuard` changed the peak of nine runs only from 249 to 244 MiB, and was dropped.
- **Test:** `TestPassesOfADeepExpressionFitTheBudget` in internal/operator, `TestReadOfManyEmptyPanesKeepsNoTiles` in internal/summary, `TestCellsThatGrowAreChecked` in internal/query, `TestGeneratedQueriesHarmNoNode` in test/limits.
- **Cost:** On small nodes, a long range of a large expression takes more passes, and each scans its windows again; not measured.
