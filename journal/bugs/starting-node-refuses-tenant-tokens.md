# A starting node refused tenants' tokens

- **Found by:** a model's independent test.
- **Showed as:** While a node opened its replicas, it passed on a query with the cluster's token, and answered 503 to one with a tenant's.
- **Cause:** `ProxyRequest` authorized locally, and a starting node has no runtime configuration.
- **Fix:** From cluster version 6 it passes any other token on with a mark, for which the receiver accepts only tenants' tokens. So the cluster's tokens must still be valid on both nodes.
- **Test:** `TestStartingNodePassesOnlyTheTokensOfTenants` in internal/api.
- **Cost:** Below version 6, a stopping node no longer passes on tenants' tokens, since it cannot confirm them.
