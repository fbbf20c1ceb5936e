# A pushed-down `label_join` built its values with no reservation

- **Found by:** a model's independent test, limits/08.
- **Showed as:** 250 copies of a 4,000-byte label took over twice `--memory-limit`.
- **Cause:** Only the ordinary evaluator reserves memory for each row.
- **Fix:** Relabelings that can add over eight label values to a row run only there.
- **Test:** `TestLimitsPrecedeAllocation` in internal/query.
- **Cost:** They are neither pushed down nor maintained; not measured.
