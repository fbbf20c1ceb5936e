# A failing pending deletion blocked those of other tenants

- **Found by:** a model's reading of the code.
- **Reproduced:** with a finish that fails for one tenant. Another tenant's `immediate=true` got that error, and its deletion stayed pending.
- **Cause:** partitions must begin deletions in the order of their IDs, and [all tenants share that sequence](../tenant-rules.md#one-service-for-each-tenant). One loop both began and finished them, and stopped at the first error. It also read the owner's markers for a beginning, which needs only the selectors.
- **Fix:** only the beginnings are ordered, and they read no samples, so they fail only when the cluster does. Each tenant takes the later steps of its own deletions, concurrently and with its own timeout.
- **Still shared:** a backup needs every deletion to be out of transit, so it reports that error. The 128 pending deletions are a limit of the cluster; only an admin can add one.
- **Test:** `TestFailingDeletionBlocksNoOtherTenant`.
