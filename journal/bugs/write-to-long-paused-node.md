# No rule waits for a write that hangs at a long-paused node

- **Found by:** a model's independent test, quorum/03.
- **Showed as:** A write went to a node that had been paused for 120 s. Its retry through another node succeeded after the sender's timeout of 30 s, and an aggregate fired falsely meanwhile. After a pause of 15 s the rule waits.
- **Cause:** A node that stays unreachable is one fault, which ends after 100 s. No running node sees the write, so its producer looks like any member of a [lagging minority](limits-of-waiting.md).
- **Fix:** None; **open**. A load balancer that checks `/-/ready` sends no write to such a node.
  - Failed: counting each round with an unreachable node as a fault. The false alert was gone, but for as long as any node was down, an alert was sent 90 s after its step instead of 0.3 s. In a simulation, one missed scrape of a producer that was 3 minutes late also made the watermark 161 s old instead of 16 s, so instant queries would get 503 with one node down.
  - Not tried: the same wait in the rules alone. It would spare the watermark, but delay every alert as much. A shorter wait would cover only one timeout of one kind of sender.
- **Test:** `known-rules/37` is the expected failure.

## Closed by [recomputed alerts](../recomputed-alerts.md)

Any series that becomes overdue while a node is unreachable is awaited. The scenario "the tolerance does not apply while a node is unreachable" in `internal/rules/alerting/testdata` replaces the expected failures above.
