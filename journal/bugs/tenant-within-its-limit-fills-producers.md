# A tenant within its series limit filled the table of producers

- **Found by:** a model's independent test.
- **Showed as:** A tenant that may have 5% of a node's series put the name of each short run into `job`, and ended it with a stale marker. Another tenant's new host got 400 `too-many-series`.
- **Cause:** An ended series leaves the tenant's limit at once, but its producer counts for 10 minutes. The reserve of the table was shared by job, and each run was a new job.
- **Fix:** A tenant that has more producers than its series limit can have only as many as it leaves free, so at most half of the table. The tenants' producers are counted only while the table is over half full. In the reserve, one of several tenants leaves a quarter to the others, also without a limit.
- **Rejected or failed:** The series limit as a limit on producers: it refuses a small tenant's redeployment on a node that has room. An equal share for each tenant: it halves the capacity of a cluster with one large tenant.
- **Test:** `TestTenantLeavesProducersToOtherTenants` in internal/ingest.
- **Cost:** Above half of the table, new series of a tenant with a limit cause a pass over all producers, for each 1% of growth or every 10 s.
