# One tenant's rule change hid another's saved samples

- **Found by:** a model's independent test.
- **Showed as:** A tenant had saved samples under a name that it also records. After any tenant changed its recorded names, or a restart, `sum(job:load:sum)` was 5 instead of 105 for 11 minutes, with status 200. A firing alert resolved, and `absent()` paged.
- **Cause:** A replica that gets a new watch list reads the newest sample of each name from its store. `readTimes` opened its reader as `anonymous`, and matched `__name__` against names that are qualified with their tenant. It found nothing, so queries skipped the search for clients' samples.
- **Fix:** `readTimes` opens one reader for each tenant of the list. The digest of a list has another seed, so an upgraded node does not trust the reports of an older one. The other readers that name `anonymous` were checked: they read only what covers all tenants (extents, the list of tenants, counts by tenant), or serve releases without tenants.
- **Test:** `TestNewListFindsTheSavedSamplesOfEachTenant` in internal/partition.
- **Cost:** While nodes of both releases run, queries of recorded names search the partitions, as they do after an election.
