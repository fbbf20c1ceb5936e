# One tenant's broken rule made another's small rule fail

- **Found by:** a model's independent test.
- **Showed as:** 20 tenants had rules. One rule lacked its threshold, and had 8,000 of the node's 8,192 alerts. When 500 hosts of another tenant went down, its rule failed with `alert-limit`, and paged nobody.
- **Cause:** Beyond the budget, a tenant could grow only to the budget divided by all tenants with rules, also those without alerts: 409.
- **Fix:** Tenants are treated like the rules of one tenant: one may grow if all would fit the budget with none larger than it, while the sum is within twice the budget. The large tenant keeps its alerts, and cannot grow.
- **Rejected or failed:** Taking alerts back from the large tenant: that resolves alerts whose condition holds.
- **Test:** `TestTenantGrowsBesideALargerOne` in internal/rules/alerting.
- **Cost:** With several tenants over their shares, a node can hold three times its alert budget instead of twice.
