# One slow or delayed producer held the watermark for hours after a fault

- **Found by:** a model's review of changed tests, and a model's independent tests, upgrades/01 and upgrades/04. It came with the [fault window](faults-count-against-senders.md), and was never released.
- **Showed as:** With one slow sender among 100, a watermark that was old for 2,600 to 36,600 s after an outage (simulated; f86673b: about 700 s). The same after a node restart, with one slow producer or one delayed cAdvisor target. Instant queries got 503.
- **Cause:** Every hold lasted until the samples from before the fault had arrived, at any rate. Separately, the older timestamps within each cAdvisor scrape counted as a backlog's progress, so its gaps never timed out.
- **Fix:** Partitions report the lowest hold with and without slow producers (`watermark/slow.go`). The holds of a slow minority apply only if faults or a fleet-wide backlog lasted over a minute, and end a lateness window after the fault window. A producer with a constant lag keeps its hold during any fault window. Other backlogs keep theirs. A write that arrives with the newest scrape and is up to 20 s older extends no timeout.
  - Rejected: one timeout for all holds, as in f86673b. It refuses a finite backlog that arrives newest first.
  - Failed: keeping every hold for the fault window. A producer that was falling behind before a brief fault stopped the watermark for 100 s. It did so again when it had expired and returned as a new one.
  - **Limits:** after a long fault the slow producer holds the watermark for those 700 s, because it cannot yet be told from one that will catch up. A minority with a finite backlog holds it until that has arrived. A delayed cAdvisor target still holds it during the fault window (61 s old with a delay of 8 minutes). Until cluster version 2, slow producers are not reported, so their holds last as before this fix.
- **Test:** `TestSenderThatNeverCatchesUpIsAbandoned`, with its bound of f86673b again, and `slow_test.go` in internal/watermark.
- **Cost:** A minority that stays slower than the clock loses the rest of its backlog, as in f86673b. Version 5 of a report has two more fields, and a producer takes 24 more bytes. CPU not measured.
