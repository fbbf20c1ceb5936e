# A replica that caught up exceeded `--memory-limit`

**Found by** a model's independent tests, core/07, known-core/15 and known-core/29.

**Symptom.** A node that returned, or whose checkpoints were slow, took four times its limit, and under a real cap never returned.

**Cause.** An overloaded store held back only a leader's new writes. Committed entries were applied at full speed, while two checkpoints ran at a time.

**Fix.** Entries that another process proposed wait in the log while the store is overloaded, or, behind a backlog, while all heads take 30% of the budget. A checkpoint now describes the applied index and overtakes the waiting entries.

That alone left 381 of 256 MiB. Each head could start with two huge pages that no account counted, so a small budget now uses none at the start of a head. The bytes being applied are a quarter of a group's buffer, not 4 MiB.

**Test.** `TestCatchUpWaitsForCheckpoints`, `TestBacklogWaitsForACheckpointWithinHalfOfTheHeadShare`.

**Cost.** A catch-up runs at the speed of checkpoints once memory is scarce. A follower whose checkpoints fail falls behind. The effect on steady writes was not measured.
