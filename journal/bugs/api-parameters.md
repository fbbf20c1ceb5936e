# Parameters of the metadata endpoints differed from Prometheus

- **Found by:** a model's independent test, clients/14.
- **Showed as:** `metadata?limit=-1` got 400, `limit=0` listed everything, and `match[]={}` got 200.
- **Cause:** They shared the parsing of the query endpoints.
- **Fix:** They follow Prometheus's handlers.
- **Test:** `TestMetadataLimits` and `TestEverySelectorIsChecked` in internal/api.
- **Cost:** A `match[]` that matches the empty label set is now refused.
