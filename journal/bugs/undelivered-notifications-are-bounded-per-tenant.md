# Undelivered notifications are bounded only per tenant (open)

- **Found by:** a model's reading of the code. Its independent test reproduced it later.
- **Cause:** [each tenant has its own rule service](../tenant-rules.md#one-service-for-each-tenant), and so its own notifier. Active alerts share one budget, but each notifier allows undelivered changes of twice the node's whole budget (`MeasureChanges` in `internal/rules/notifier/limits.go`). If the Alertmanagers of N tenants fail, a node can hold N times that.
- **Test:** none.
