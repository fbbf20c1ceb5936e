# One tenant's metadata evicted another's

- **Found by:** a model's review of the documented limits.
- **How it showed:** 40 tenants with 1 MiB of metadata each lost entries that a private cluster keeps, with status 204.
- **Cause:** All tenants but `anonymous` shared 32 MiB, and the largest evicted its oldest entry. The bound decided the result of a command, so it could not follow the memory of a node.
- **Fix:** From cluster version 7 the command `kindMetadata7` limits each tenant alone. The leader bounds the sum before it proposes: at 15% of its memory budget, between 32 and 128 MiB, it refuses the new entries of tenants with over an equal part, as `too-much-metadata`. The samples of that request are saved.
- **Rejected:** No bound on the sum, as in Mimir: 1,000 tenants could take 8 GiB, in one manifest. Refusing every tenant at the bound: entries never expire, so four floods would block all others for good.
- **What stays:** A tenant with over 8 MiB still evicts its own oldest entries, as a private cluster does.
- **Test:** `TestMetadataOfOneTenantNeverEvictsAnothers`, `TestMetadataOverTheShareOfAllTenantsIsRefused`.
- **Cost:** A new command kind. The tables are now in the memory budget, and can make the manifest of partition 0 four times as large.
