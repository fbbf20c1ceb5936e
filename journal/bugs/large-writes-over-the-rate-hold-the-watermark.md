# Large writes of a tenant over its rate hold the watermark

- **Found by:** a model's independent test.
- **How it shows:** A tenant has most producers and is over its `ingestion_rate`, and each of its writes needs over a quarter of `--write-memory`. The watermark of all tenants was 69 s old after 150 s.
- **Cause:** `reservation.Reserve` in `ingest/memory.go` refuses such a write before it is decoded, and counts nothing. `listRateLimited` in `tenancy/watermark.go` marks a tenant only when that count increases.
- **Fix:** Every write that gets 503 for the rate is counted too, as `rateLimitedWrites`, and either count marks the tenant.
- **Tests:** `TestWriteThatIsRefusedForTheRateBeforeDecodingIsCounted`, `TestTenantIsRateLimitedByWritesThatWereNotDecoded`.
- **Cost:** One more field in the JSON of a tenant's usage, which earlier releases ignore.
