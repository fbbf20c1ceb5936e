# A forward step of one node's clock put its cluster time in the future

- **Found by:** a model's independent test, with one node of three whose clock is minutes or hours slow until NTP corrects it.
- **How it showed:** the waits of that node's alerts timed out at once, so a host that was 45 s late paged. An alert that started just then stayed in Alertmanager for a further hour. If the node became the coordinator within 10 s, it published an outage that ended in 2 hours, and every alert waited for 10 minutes.
- **Cause:** `Clock.GetClusterTime` took the later of two estimates, by the wall clock and by the monotonic one, to outlast a suspension. After a forward step, the first is ahead by that step until its 10 samples have been replaced. Only the refusal of samples needs the later time, and that has `GetClockSpread`, which turns it into a 503 while the two disagree.
- **Fix:** it follows the monotonic estimate. A suspension makes that early, but only until the next directive, since the latest sample wins.
- **The same elsewhere:**
  - A new coordinator published its first fault with its own clock, before it had compared that with any other. It now publishes only after that. A new invariant of the simulator found this with clocks that are merely fast.
  - A node measured the watermark's age with its own clock, so one that was 3 minutes fast sent `PanedbRuleEvaluationIncomplete` for a healthy cluster. That test found this too. The age and the alert's times now use the cluster's.
- **Tests:** `TestClusterTimeOutlastsAStepAndASuspension`, which replaces a test that required the later estimate; `TestNewCoordinatorWithAFastClockPublishesNoFutureFault`; `TestWatermarkAgeIsMeasuredOnTheClusterClock`.
- **Cost:** for about a second after a suspension, or until it reaches the coordinator, a node's cluster time is early by that suspension. A new coordinator's first epoch waits for one other node's report.
