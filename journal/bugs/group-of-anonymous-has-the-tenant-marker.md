# One job in 4,096 was missing from the series of `anonymous`

- **Found by:** a model's review.
- **Showed as:** The usage of `anonymous`, and its `max_global_series_per_user`, left out the series of such a job.
- **Cause:** The groups of other tenants start with a marker of 12 bits, which the hash of a value of `anonymous` can have by chance.
- **Fix:** Such a hash gets its first bit inverted. Groups are not stored.
- **Test:** `TestEveryGroupOfAnonymousCountsTowardIt` in internal/partition.
- **Cost:** During an upgrade, a node of the other release counts no series of such a job when it verifies an admission near the job's limit.
