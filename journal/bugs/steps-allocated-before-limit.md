# Subquery steps were allocated before their limit was checked

- **Found by:** a model's independent test, answers/07, limits/12.
- **Showed as:** `max_over_time(max_over_time(sum(up)[4s:1ms])[10y:1d])` ended two of three nodes.
- **Cause:** A subtree was registered with the graph before its steps were checked, and nothing bounded what the graph keeps for each step: up to 4,096 columns.
- **Fix:** All subqueries are checked first. A query reserves the bytes of its steps in the graph; over a quarter of `--query-max-memory`, the ordinary evaluator runs. Prefetches have the same bound.
- **Test:** `TestLimitsPrecedeAllocation` in internal/query.
- **Cost:** Such queries are not maintained; not measured.
