# Reads trusted the reset hint and the zero threshold of saved histograms

- **Found by:** a model's independent test, answers/04, clients/11, limits/01.
- **Showed as:** `increase` gave -100 for 50. A `zero_threshold` of NaN kept workers busy until a restart.
- **Cause:** Prometheus's functions believe a hint, which its own storage derives from the counts. They loop while two thresholds differ.
- **Fix:** `matrix.NormalizeHistogram` precedes each such function, so it also covers samples that are already saved, and recorded points. It keeps `NO` only if the counts agree, and reads NaN as 0. Clearing every hint failed eight cases of Prometheus's suite, which expect the hints of results and a warning.
- **Test:** `TestStoredHistogramsAreNormalized` in internal/query.
- **Cost:** One reset detection for each sample with the hint `NO`; not measured.
