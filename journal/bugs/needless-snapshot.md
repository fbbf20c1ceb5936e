# A delayed heartbeat could cost a follower a whole snapshot

**Found by** `TestRestartedLeaderCatchesUpAFollowerFromBeforeItsCheckpoint`, which failed in 3 of 150 runs on two cores.

**Symptom.** After a restart, the leader sent a snapshot although its log had every entry that the follower lacked.

**Cause.** A follower answers a message of an earlier term with an acknowledgement of index 0 in its own term. If the sender had won that term meanwhile, it took the follower's log for empty.

**Fix.** Such an acknowledgement is dropped, unless it announces a higher term.

**Test.** `TestResponseToAnEarlierTermCausesNoSnapshot`. **Cost.** None.
