# A tenant over its rate held the watermark of all tenants

- **Found by:** a model's independent test. In a current cluster without any fault, a tenant with 60 of 100 hosts gets an `ingestion_rate` of 40% or 80% of its load, and sends in time order.
- **How it showed:** the watermark followed that tenant. After 205 s, the other tenant's instant queries got 503 `watermark-behind`.
- **Cause:** a pane waits for the median producer as long as its next scrape is not overdue, and a majority that is behind counts as a congestion of panedb. The watermark could not know that the tenant's own limit was the cause.
- **Fix:** it is told. Nodes already exchange each tenant's count of rate-limited samples. For 90 s after that has increased, each node marks the tenant's producers in its replicas. No pane waits for them. They hold the watermark only during a fault, and until they have delivered what a fault has delayed, which is exempt from the rate.
- **Not built:** exempting the tenant once the watermark is old, which voids the limit and still ages the watermark. Nor a bound on every pane's wait: a fleet that really sends a backlog would then be saved as late samples, and the majority's hold would return 10 minutes later.
- **Tests:** `TestRateLimitedMajorityDoesNotHoldTheWatermark`, `TestRateLimitedProducerKeepsTheHoldOfAnOutage`, `TestTenantIsRateLimitedUntilItsSendersHaveRetried`.
- **Cost:** a tenant that stays over its rate now ends up too late also if it is the majority, as documented. While any tenant is limited, each node looks up the tenant of each of its producers once a second.

## The history of a new cluster

- **Found by:** a model's reading of the code, and reproduced by a model's independent test. One tenant loads 6 hours of history over its rate, and another sends current samples.
- **How it showed:** the current tenant got `watermark-behind`, with a watermark 5 hours old.
- **Cause:** a cluster that has never been current follows its slowest sender, and the rate slowed that one.
- **Fix:** in such a cluster, samples over 30 s old are exempt from the rate once another tenant has written. A tenant that is alone delays only itself, and keeps its rate. An earlier form of this fix applied whenever the watermark was old, which would also lift the limit in an overload.
- **Not built:** ignoring the tenant here too. That refuses the rest of its history, whereas the exemption loses nothing.
- **Tests:** `TestHistoryLoadIsExemptWhileAnotherTenantWaitsForIt`, `TestRateLimitedHistoryIsAccepted`, and `TestRateOfAHistoryLoadHoldsNoOtherTenantsWatermark` on a real node. `TestFailingTenantsDelayNoOtherPage` expected 503 for such history; its limited tenant now sends current samples.
