# The cardinality and metadata endpoints exceeded the memory limit

- **Found by:** a model's independent test, limits/07, limits/09.
- **Showed as:** One `status/tsdb` over long label values, or 60 concurrent `metadata` calls.
- **Cause:** The tables were bounded by entries and not by bytes. Each metadata call built several copies of the table before it reserved anything.
- **Fix:** The tables also drop their smallest counts by bytes. One call at a time builds the whole metadata table, and then reserves its response.
- **Test:** `TestLongLabelsStayWithinBounds` in internal/cardinality, `TestMetadataLimits` in internal/api.
- **Cost:** A partition reports at most 2 MiB of names per table. Whole metadata listings queue.
