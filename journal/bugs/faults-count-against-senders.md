# Backlogs that panedb had delayed were refused as too late

- **Found by:** a model's independent tests, record/05, record/06, record/07, record/09, record/11, known-core/14, core/04 and core/08; a developer's full-size run, KB6 (the loss, inferred).
- **Showed as:** `sample-too-late` after an outage of some partitions, a second crash, a crash loop or 12 minutes of 503s; for a backlog at 1.2 times the clock's rate; with intervals of 6 minutes.
- **Cause:** Holds applied only once the watermark was a minute old, once per silence, and not to producers that looked steady or had no interval. The watermark never learned of a 503.
- **Fix:** One fault window (`watermark/fault.go`), opened by outages, lost nodes and the 503s that nodes now report. Every hold applies in it, and afterwards until the samples from before the last fault have arrived. Partitions always report their holds, and the coordinator keeps the last ones of a failed partition. A request that is refused for 100 s is an outage, so timeouts stand still.
  - Failed: abandoning a backlog whose hold has not moved for a lateness window. The hold of one that arrives newest first never moves.
  - Failed: ending a backlog at the end of the fault. The sender's backoff delays later scrapes too.
  - Failed: counting every long refusal as an outage. A retry that succeeds on another node leaves its entry, which doubled the recovery time.
  - Failed: counting a slow write as a fault. On a loaded machine three of them restarted the 100 s, although no sender was in backoff. They now only make the holds apply.
  - Rejected: holding a refused timestamp for a fixed 100 s. Behind a load balancer one 503 of a late sample would stop the watermark that long, so the hold lasts twice the time refused, plus 20 s.
  - **Still open:** a sender whose only URL is a dead node has 100 s, not the node's downtime. It cannot be told from a host that died with the node, for which all alerts would stop after 10 minutes. Accepting its samples behind a current watermark [was undone](minority-holds-watermark.md). `TestBacklogOfASenderToADeadNodeIsRefused` in test/known shows it.
  - Seven of 10,000 seeds of the property test [had other causes](slow-backlog-of-a-long-interval-times-out.md).
- **Test:** `TestNoFaultCountsAgainstASender` (38 of its 100 seeds fail without the fix; `-seeds 3000` passes), the other tests of `fault_test.go` and `refusal_test.go` in internal/watermark, and `refusal_test.go` in internal/ingest.
- **Cost:** After any downtime over the lateness window the watermark needs 100 s, even with no known sender. In a crash loop it lags by the downtime of the last 10 minutes. A backlog holds it until it has arrived, unless its sender is [slow](slow-producer-holds-watermark.md). While 503s continue, a gap of a producer stays open for 9 minutes. Epoch rounds have version 5, and barriers one more field, from cluster version 2 on. CPU not measured.

**Later.** The holds [were replaced](../watermark-holds.md). What was open here is fixed there, or is [a limit](../watermark-limits.md), and its tests are in `internal/watermark`.
