# A forced recovery of a stale survivor lowers the watermark

- **Found by:** a model's independent test, and a review of the documented limits.
- **Shows as:** one of three nodes is down for 60 s, and the other two are then lost. After its forced recovery, answers have a watermark that is 75 s lower than an earlier one.
- **Cause:** the cluster continues from the newest watermark that a survivor has seen. Only the lost nodes knew a later one.
- **Fix:** `internal/coordinator/lostwatermark.go`. The only bound of the lost watermark is the clock at the removal. If the lost nodes were a majority of the metadata group, every survivor saves that time in `newest-epoch`, and the next coordinator commits it as the document `min-answer-watermark` before its first epoch. Clients' queries wait for it for 10 s, and then get 503. The watermark itself is not moved, so backlogs are accepted, and rules and readiness ignore the bound. Earlier releases ignore the document, so it needs no cluster version, and a node of those still answers at once.
- **Same mistake elsewhere,** from reading: a survivor that had been the coordinator could serve its last epoch again, for up to 28 s after opening it, until the first one after the recovery was published. No epoch from before a gap in the numbers is served now.
- **Rejected:**
  - Moving the watermark to the clock refuses every backlog after an outage of over the lateness window.
  - Waiting only if no survivor was in contact with the last coordinator, which was the plan. A survivor that ran throughout cannot tell the others' death from a cut link.
- **Test:** `TestNoAnswerCoversLessAfterTheForcedRecoveryOfAStaleSurvivor`. Without the fix, its answer has a watermark 30 s lower. The case that showed the bug holds too.
- **Cost:** after the loss of a majority, no query is answered until the watermark is current, also one for an earlier time, and also if the survivor had missed nothing. That takes the senders' backlogs, or the 100 s for which silent senders are awaited. `POST /api/v1/admin/watermark` ends it.

## Left: a cluster that has only loaded history

If the survivor has never seen a current watermark, no bound applies, and the watermark can still go back. Its state is the same whether the others stopped with it, or went on to the clock and answered. So every answer would need a watermark at the clock. Moving it there refuses the rest of the history. Waiting for it refuses every query for good if no current sample follows.

`TestForcedRecoveryOfAStaleSurvivorLowersTheWatermark` is the expected failure.
