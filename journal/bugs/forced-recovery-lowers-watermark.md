# The forced recovery of a single node lowers the watermark (open)

**Found by** a model's independent test, as a lead of the replication cases.

**Symptom.** After a single node lost most of its log and was recovered by force, the watermark fell by 30 to 105 s (P2). Repeated recoveries also used epoch numbers twice.

**Cause.** The newest epoch is stored only in the log, as a metadata command and as the partitions' barriers. The recovery restarts from the newest one that is left.

**Fix.** None was tried. It needs the epoch in a second file, made durable before each publication. The recovery now prints both risks.

**Test.** `TestForcedRecoveryOfASingleNodeLowersTheWatermark` in `test/known`, an expected failure. No test shows the repeated numbers.
