# A forced removal failed although every survivor was running

**Found by** CI, in `TestForcedRemovalKeepsWhatOnlyAnAddedNodeKnows` under `-race`.

**Symptom.** "node 3 did not confirm the removal; run the command again", in about 1 of 8 runs on an overloaded machine.

**Cause.** There were two. A survivor that had missed its removal from a group deleted that replica between listing and recovering its replicas, and reported `no-replica`. And the confirmation, in which a survivor may first fetch the catalog, had the 2 s timeout that is meant for nodes that may be down.

**Fix.** A replica that is gone needs no recovery. The confirmation goes only to the nodes that answered the survey, and waits 10 s.

**Test.** `TestForceRecoverSkipsADeletedReplica`, `TestForcedRemovalWaitsForASlowConfirmation`.

**Cost.** If a survivor hangs after the survey, the command fails after 10 s instead of 2 s.
