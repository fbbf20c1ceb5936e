# One tenant's deltas made a node refuse those of all others

- **Found by:** a model, from reading the code. `TestDeltasOfOneTenantRefuseNoneOfAnother` then reproduced it.
- **How it showed:** Once one tenant's delta identities took two fifths of a node's memory budget, the current deltas of every tenant got 503 `write-window-full` until they were 5 minutes late.
- **Cause:** `CheckDeltaCapacity` knew only the sum.
- **Fix:** Replicas count that memory by tenant. A tenant with at most an equal part of the share, among those that have deltas, is not refused, in the node or in the partition. The last 32 MiB of a partition's hard limit are left to such tenants. A round no longer combines the deltas of two tenants in one write, since a write is admitted whole.
- **Cost:** The small tenants together can add about one more share. One lookup of a label whenever the records of a series grow.
