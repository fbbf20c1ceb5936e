# One tenant's deltas made a node refuse those of all others

- **Found by:** a model, from reading the code. `TestDeltasOfOneTenantRefuseNoneOfAnother` then reproduced it.
- **How it showed:** Once one tenant's delta identities took two fifths of a node's memory budget, the current deltas of every tenant got 503 `write-window-full` until they were 5 minutes late.
- **Cause:** `CheckDeltaCapacity` knew only the sum.
- **Fix:** Replicas count that memory by tenant. A tenant with at most an equal part of the share, among those that have deltas, is not refused, in the node or in the partition. The last 32 MiB of a partition's hard limit are left to such tenants. A round no longer combines the deltas of two tenants in one write, since a write is admitted whole.
- **A mistake in that last part,** which no release has: the tenant's hash was also mixed into the class 0, which means that a share must stay by itself. A round then joined shares with different columns into a malformed command, at which every replica of the partition stopped for good. Repeated restarts under a load of merged deltas showed it; no unit test had two such requests in one round (`TestRoundCombinesNoDeltasWithDifferentColumns`).
- **Cost:** The small tenants together can add about one more share. One lookup of a label whenever the records of a series grow.
