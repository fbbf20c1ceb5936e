# The alert table fills the memory budget, and writes stay refused (open)

- **Found by:** a tester of the fixes, alerting/10.
- **Showed:** On three nodes of 256 MiB, 18,000 alerts with a 1.5 kB label that holds `$value` grew `alert-tables` to 102 MB on each. Every write got 503 `memory-in-use`, also after the rules were removed. A restart of all nodes let small writes in. f86673b is overloaded too, but frees the memory.
- **Cause:** By reading: the bounds count alerts per evaluator, not bytes, and each replica holds the records of all evaluators in `ClassWrite`. Output records leave the table only after their `ALERTS` write, which that memory refuses.
- **Fix:** None tried.
- **Test:** `test/known/scripts/alerting/10-alert-table-blocks-writes.py`, an expected failure.
