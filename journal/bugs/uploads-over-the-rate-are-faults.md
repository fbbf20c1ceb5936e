# The uploads of a tenant over its rate delayed other tenants' pages

- **Found by:** a model's independent test.
- **Showed as:** A tenant far over its `ingestion_rate` uploaded six files of 6 MB in parallel, and retried. Another tenant's page for a silent host came after 605 s instead of 94.
- **Cause:** The rate is checked after decoding, since the timestamps can exempt a write. The uploads competed for the write memory first, and got `write-overloaded`. That is a fault of the cluster, and during recurring faults no alert's timeout runs. Their retries also paused all writes.
- **Fix:** A write of a tenant whose burst is used up gets memory only while three quarters of it stay free. Otherwise it gets `tenant-rate-limit`, which is no fault, and starts no pause.
- **Rejected or failed:** Refusing every such write before its body: it would also refuse the exempt backlog after a fault.
- **Test:** `TestWriteOverTheRateTakesNoMemoryFromOthersAndIsNoFault` in internal/ingest.
- **Cost:** A large exempt write waits until the tenant is within its rate again. The samples of a write that is refused before decoding are not counted in `rate_limited_samples_total`.
