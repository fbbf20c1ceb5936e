# Undelivered notifications were bounded only per tenant

- **Found by:** a model's reading of the code.
- **Cause:** [each tenant has its own rule service](../tenant-rules.md#one-service-for-each-tenant), and so its own notifier. Active alerts shared one budget, but each notifier allowed undelivered changes of twice the node's whole budget. So did the limits on resent ends, ended alerts and unwritten `ALERTS` samples.
- **Fix:** package `ledger` divides all six sizes by one formula: a tenant may use what the others leave, and its even share in any case. Beyond that its largest rules wait, and lose no step.
- **Rejected:** even shares among only the tenants with a backlog. The first would fill the limit, the second half of it, and so on, which has no constant bound. A strict sum would let one failing Alertmanager hold the rules of all tenants.
- **Test:** `TestTenantsShareTheLimitOfUndeliveredChanges`.
