# The test of a congested leader failed now and then

- **Found by:** a model, in repeated runs of the tests on busy cores.
- **Showed as:** `TestLeaderThatReceivesOneLaneLateHandsOver` saw no handover in 30 s, in 1 of about 700 runs without fsync, and in 3 of 3 [while the disk stalled](tests-wait-for-other-processes-fsyncs.md).
- **Cause:** the test. The leader was degraded, with a delay of 20 ticks, and hands over only to voters with at most a third of that. The scheduler had delayed a follower's last write of the log by 7 ticks, or 140 ms. A node's delay covers its last three writes, and the test's groups are idle, so it stayed at 7. In a real cluster, each epoch adds a write.
- **Fix:** while it waits, the test clears the durations of the followers' finished writes. It still fails if congestion is not reported.
- **Rejected:** proposing commands during the wait, which would change the test's workload.
- **Cost:** None.
