# A forced recovery of a stale survivor lowers the watermark

- **Found by:** a model's independent test, and a review of the documented limits.
- **Shows as:** one of three nodes is down for 60 s, and the other two are then lost. After its forced recovery, answers have a watermark that is 75 s lower than an earlier one.
- **Cause:** the cluster continues from the newest watermark that a survivor has seen. Only the lost nodes knew a later one.
- **Not fixed,** and no fix was built. The only known bound of the lost watermark is the clock at the recovery:
  - Moving the watermark there refuses the backlog of every sender if the outage has exceeded the lateness window, and the rest of a history load.
  - Refusing queries until the watermark gets there loses nothing. But it lasts for as long as the senders' backlog, and for good in a cluster whose watermark is old, while a recovery promises at most 10 s.
- **Plan:** the second way. `SkipAhead` would carry that clock as a least watermark for answers, with a new cluster version, and only if no survivor was in contact with the last coordinator. Rules would ignore it. The error would name `POST /api/v1/admin/watermark`, and the recovery would list the wait among its risks.
- **Test:** `TestForcedRecoveryOfAStaleSurvivorLowersTheWatermark`, an expected failure.
