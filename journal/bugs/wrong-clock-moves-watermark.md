# A wrong clock moved the watermark into the future

- **Found by:** a developer's reading, KB24.
- **Showed as:** In a simulation, right samples were too late after a restart with a clock 8 hours fast.
- **Cause:** After a restart the watermark followed a jump of up to 24 hours as soon as no producer was active for a moment.
- **Fix:** Partial. While samples have arrived within a lateness window, a jump of over 10 minutes needs a sample that confirms it.
  - **Still open:** a fast clock at a restart with no sender for 100 s, or senders that share the wrong time. Both have the inputs of a real downtime, after which the watermark must reach the clock, and it cannot go back. Also a slow clock among two nodes, unless it is behind the watermark (`TestSlowClockAmongTwoNodesDelaysTheWatermark` in internal/coordinator/simulation).
- **Test:** `TestProducersContradictAClockThatIsFastAfterARestart` in internal/watermark; the open part is `TestFastClockAtARestartMovesTheWatermarkIntoTheFuture` in test/known.
- **Cost:** If all senders stop in the middle of a backlog, the watermark returns to the clock after 10 minutes instead of 100 s.

**Later.** The open part is [a limit](../watermark-limits.md), with a test that replaces the expected failure.
