# A block whose retries meet two faults is refused

- **Found by:** a model's independent test. A sender with parallel queues caught up at 1.15 times the clock's rate, 8.6 minutes behind. One block met a restart of 3 s, and so did its retry a minute later.
  The next retry got `sample-too-late` from a real node. With one restart it was accepted, and 7a90b46 accepted it after two.
- **Cause:** The other queues show that the sender has returned, so the gap's 95 s [count as idle time](../watermark-holds.md). The hold of a fault reaches back only to the watermark.
- **A first fix** restarted the timeout of recent gaps outside the lateness window. It failed while the sender is up to 9.5 minutes behind, and its lag and the retries together exceed the window. Every catch-up after a long outage passes through that range.
  Of 315 simulated cases (outages of 5 to 30 minutes, 1.15 to 5 times the clock's rate, one to three restarts), 17 lose the block; with 7a90b46, none.
  It is no limit: this sender gains on the clock, and a delayed producer that misses a scrape does not.
  - Failed: restarting the timeout of every gap up to 270 s old. A producer that is steadily 7 minutes behind then made the watermark up to 424 s old.
  - Failed: doing so while `recoveryEnd` is set. That expires during a slow catch-up, so 4 cases remained, and producers that had left made the watermark 91 s old.
- **Fix:** [A measure of each producer's gain](../catch-ups.md) that is in checkpoints. Before cluster version 4, a restarted replica assumes a catch-up for the backlog of an outage.
- **Test:** `TestRetriedBlockOfACatchUpIsAccepted` and the two after it, in `internal/watermark`.
