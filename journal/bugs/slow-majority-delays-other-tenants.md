# A slow sender with most producers delays the alerts of other tenants (open)

- **Found by:** a model's independent test, on a real node, in 2 of 2 runs. Release 518354f has it too.
- **How it showed:** one tenant has 12 of 20 hosts, and its sender delivers in order at half the scrape rate. There is no fault, and no limit applies. Another tenant, whose samples are current, had no page 100 s after its alert's start, and its instant queries got 503. That breaks A4.
- **Cause:** tenants share one watermark, which follows the median producer of the cluster, and alerts are evaluated at it. Only a tenant over its `ingestion_rate` is left out.
- **Fix:** none was tried. Ignoring a slow majority would refuse its samples once it is a lateness window behind, which `TestSlowMajorityKeepsItsHold` forbids. A fix needs [rules that are evaluated beyond a held watermark](../watermark-limits.md#bugs-that-these-proofs-do-not-cover), or a watermark for each tenant.
- **Test:** `TestSlowMajorityAgesTheWatermarkOfCurrentProducers` in `internal/watermark` is an expected failure. It shows the watermark, and not the alerts.
