# A failover after a deletion during an upgrade paged for the past

- **Found by:** a model's independent test, with one node of 7a90b46 and two upgraded ones. One of those was killed just after a deletion. All 4 of its `absent()` rules paged for the deleted times.
- **Cause:** Before cluster version 3, a deletion shows only as a change since the epoch that a rule has read. The saved state has no epoch then, so the next evaluator saw no change.
- **Fix:** Its first read asks for the changes since the first epoch. If a metric has any deletion, the steps that are not awaited become final. The same run then sent no such page.
  Making them final at every failover was rejected on paper: every rule would lose the firings that a long backlog reveals.
- **Cost:** A rule whose metric had an earlier deletion or import does lose those after a failover, until cluster version 3.
- **Test:** the last scenario of `internal/rules/alerting/testdata/deletions.txt`.
