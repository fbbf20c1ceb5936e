# A failing deletion blocked those of other tenants, and all backups

- **Found by:** a model's reading of the code, and then its independent test. One tenant deleted the last minute of a recorded name whose last 5 minutes, 18 million samples, exceeded the node's 256 MiB.
- **Showed as:** another tenant's small deletion with `immediate=true` never got 204, and no backup of any tenant succeeded.
- **Causes:** `markDeletedPoints` read all those samples at once. `sendDeletionCommands` stopped at the first error, because partitions begin deletions in the order of their IDs, which [all tenants share](../tenant-rules.md#one-service-for-each-tenant). A backup waited until no deletion was in transit. And the limit of 128 pending deletions was that of all tenants together.
- **Fix:** the samples are read in ranges that halve until they fit. A beginning depends only on its selectors, one command begins all, and each end is tried by itself. A backup saves a deletion that has failed to end as pending. The limits apply to each tenant.
- **Rejected:** continuing after a failed beginning. A partition would ignore the skipped ID from then on, and that call would get 204 and delete nothing.
- **Test:** `TestDeletionEndsAlthoughItsLastPointsExceedTheMemory`, `TestFailingDeletionBlocksNoOtherTenant`, `TestFailingDeletionBlocksNoBackup`, `TestLimitsOfPendingDeletionsApplyToEachTenant`.
- **Cost:** such a backup first tries for up to 20 s. A restored deletion waits for the rules even if the source's was immediate.
