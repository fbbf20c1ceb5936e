# The rate of one tenant's history load held the watermark of all

- **Found by:** a model's reading of the code.
- **Reproduced:** in a new cluster, a tenant's hour of history got 503 for its `ingestion_rate` while another tenant wrote current samples. The watermark of a new cluster follows the slowest sender.
- **Cause:** samples that the watermark waits for were exempt only after a fault.
- **Fix:** they are also exempt once another tenant has written. So are old samples after an old watermark, since a history of under 9 minutes holds it too. A tenant that is alone delays only itself, and keeps its rate.
- **Not built:** a watermark that does not wait for a limited tenant. That refuses the rest of its history, whereas the exemption loses nothing.
- **Tests:** `TestRateOfAHistoryLoadHoldsNoOtherTenantsWatermark`, `TestHistoryLoadIsExemptWhileAnotherTenantWaitsForIt`.
