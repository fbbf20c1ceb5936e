# Mimir's write paths did not exist under `/prometheus`

- **Found by:** a model's independent test.
- **Showed as:** 404 for `/prometheus/api/v1/push` and `/prometheus/otlp/v1/metrics`.
- **Cause:** `ResolvePath` applied the alias or the prefix, never both.
- **Fix:** It removes the prefix first.
- **Test:** `TestWritePathsOfMimirExistUnderThePrefix` in test/tenants.
- **Cost:** None.
