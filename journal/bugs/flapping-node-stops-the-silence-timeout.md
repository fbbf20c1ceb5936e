# A node that stalled repeatedly stopped the timeouts of silent hosts

- **Found by:** a model's independent test.
- **How it showed:** One node of three was paused for 5 s in every 8 s, and a host died. The cluster took all writes and paged other alerts within 2 s, but `absent_over_time()` did not page until the pauses ended. A crash loop had the same effect.
- **Cause:** A timeout does not run while writes keep being refused. An epoch said only when the last fault was, so the evaluator took any two faults under 10 s apart for such a time, and each loss of a node is a fault.
- **Fix:** An epoch has the time of the last refused write, and only those suspend a timeout.
- **Rejected:** Bounding the suspension. A sender that really is refused for longer would then cause false pages.
- **Test:** `TestOnlyRefusedWritesSuspendTheTimeoutOfASilentHost`, which bounds the delay in both cases. Without the fix the page was 196 s later.
- **Cost:** One more field in the fault of an epoch, from cluster version 6 on.
