# Undelivered notifications were bounded only per tenant

- **Found by:** a model's reading of the code. A model's independent test reproduced it later.
- **How it showed:** 30 tenants had flapping alerts and a failing Alertmanager. A node of 128 MiB queued over 100,000 changes, against a limit of 8,192, and refused every write.
- **Cause:** [each tenant has its own rule service](../tenant-rules.md#one-service-for-each-tenant), and so its own notifier. Active alerts shared one budget, but each service had the node's whole limit of undelivered changes. So it was with resent ends, ended alerts and unwritten `ALERTS` samples.
- **Fix:** All four totals are in the node's `Ledger`, under the rule of active alerts. A tenant that this rule refuses is restricted to its even share. A rule without a backlog never waits, so a tenant whose Alertmanager works goes on.
- **Test:** `TestTenantsShareTheLimitOfUndeliveredChanges`.
- **Cost:** While other tenants fill a limit, the rules of a tenant whose Alertmanager fails start to wait earlier. They lose no change.
