# The rerun of a restore that had sent everything failed with conflicts

- **Found by:** `TestRestoredClusterFollowsItsSourceThroughRandomHistories`, in 1 of 44 seeds.
- **How it showed:** The command was killed after it had ended its leases, while it waited for the watermark. The cluster finished a restored deletion, and stored the following points without the deleted share. The rerun exited with 1 and `sample-conflict`.
- **Cause:** Without a lease the rerun took the cluster for one with samples of its own, and sent the backup's unstored points. Those have the deleted share.
- **Fix:** If the claim shows an earlier run, and the cluster has adopted the rules at this backup's watermark, the rerun omits those points.
- **Test:** `TestRerunAfterTheLastWriteOfARestoreKeepsThePointsThatTheClusterHasComputed`.
- **Also fixed:** After a restore by files, such a rerun sent the whole backup again by samples, which takes weeks at full size. The claim now shows that the install is that of this restore. `TestFaultAtEachStepOfAnInstallLosesNothing` no longer exempts that step.
