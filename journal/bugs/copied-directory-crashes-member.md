# A copy of a member's directory crashed that member

**Found by** a model's independent test, membership/11.

**Symptom.** The original ended with `tocommit is out of range`.

**Cause.** A known token at a new address was always taken for a move, so two processes shared one Raft ID.

**Fix.** A node at a new address probes its previous one before it opens its replicas, and the coordinator probes the registered one. If the same token answers there, the newcomer exits. Two copies that cannot reach each other are not detected.

**Test.** `TestCopyOfARunningMemberIsRefused`.

**Cost.** Up to 2 s, twice, at a start with a new address.

## An original that was paused

**Found by** a model's reading, and then shown on real nodes: one of three is stopped by a signal, a copy of its directory starts at another address, and the original resumes.

**Symptom.** The original ended with `tocommit is out of range`. By reading, the copy could too, and both could vote in one term.

**Cause.** Peers sent a node's Raft messages to whichever address had last written under its ID.

**Fix.** They drop the frames from another address while the node has written from its present one in the last 6 ticks. The original then gets no message, and exits when its registration is refused: 3 runs of 3.

**Failed.** Dropping them only if the present address is the registered one. The original announces its own address as it resumes, so it still panicked in 3 of 5 runs.

**Left.** Two copies that each reach only some of the peers, and a copy that stops or stalls after it has acknowledged entries, while the other one returns. `TestOriginalPanicsAfterItsCopyHasAcknowledgedEntries` is an expected failure for the second case: the original of a cut-off node ends with `tocommit is out of range`, 10 runs of 10. No further fix was tried.

**Test.** `TestCopyOfANodeIsIgnoredWhileThatRuns`. **Cost.** A node that moves within 6 ticks of its last frame is heard that much later.
