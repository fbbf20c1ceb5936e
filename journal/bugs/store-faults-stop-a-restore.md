# Three ordinary faults of a store stopped a restore

All were found by a model's independent test.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| Temporary credentials expired during a transfer, and both commands failed with `ExpiredToken` | That code was permanent, although the next signature has new credentials | It is transient | `TestErrorsAreClassifiedAndHoldNoCredential` |
| With 503 for every 25th page, a target of 40,000 chunks could not be listed | The whole listing was repeated | `Bucket.List` returns one page, and only that is repeated | `TestListingRepeatsOnlyTheFailedPage` |
| A full SeaweedFS served reads, and answered writes with 500. The restore retried its lock for 5 minutes, and failed | Only a 403 let it go on without a lock | It goes on after 2 minutes of any failure. With 30 s, a slow store cost a restore its lock in seed 190 of the concurrent test | `TestRestoreLockIsRefusedByAStoreThatFailsWrites` |

**Cost:** credentials that have expired for good are now retried for 5 minutes, with the cause shown.
