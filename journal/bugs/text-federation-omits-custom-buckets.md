# Text federation omitted histograms with custom buckets

- **Found by:** a model's independent comparison with Prometheus's source.
- **Showed as:** `/federate` in the text format lacked such a series, with status 200. Prometheus sends it as a classic histogram.
- **Cause:** The text format skipped every native histogram, although those with custom buckets were already converted for the protobuf format.
- **Fix:** Both formats send the classic form.
- **Test:** `TestTextFederationSendsCustomBucketsAsClassicOnes`.
