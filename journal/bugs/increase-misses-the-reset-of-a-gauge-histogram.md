# `increase` missed a reset of a gauge histogram

- **Found by:** a model's independent test against Prometheus 3.
- **Showed as:** Four gauge histograms, whose schema and then whose zero threshold fell, gave an increase of 40. Prometheus gives 60, since a lower threshold is a reset.
- **Cause:** A window with several layouts is repeated over aligned samples, which state whether their originals were resets. Gauges were left out, in the belief that they have none. But `rate`, `increase` and `irate` look for resets in them too.
- **Fix:** For those three functions, gauges state it too. The repetition's annotations are discarded, so the warning about a gauge stays.
- **Test:** `TestIncreaseFindsTheResetsOfAGaugeHistogramWhoseLayoutChanges`.
- **Cost:** None.
