# A forced removal gave one epoch two answers

- **Found by:** a model, as a suspicion that another reproduced on six real nodes, in 2 of 2 runs.
- **Showed as:** a replica missed a write, and the other two were killed and removed by force, while the metadata group kept its majority. `count(up)` was 2 at epoch 12 before. A query that had waited through the removal got 1, also at epoch 12.
- **Cause:** a store reads an epoch whose barrier it lacks at its next barrier. That is right only if no replica ever had the barrier.
- **Fix:** the epochs between the last barrier before a forced recovery and the first after it get `store-epoch-unavailable`. The manifest already holds that range.
- **Test:** `TestEpochsSkippedAfterAnInvalidationAreUnreadable`. On the six nodes, the waiting query then got 503.
- **Cost:** queries at those epochs get 503 after about 10 s, even if nothing was lost. With `maintain-all`, queries at later epochs also waited, until 9 s after the removal in one run.
