# One recorded histogram failed every federation scrape

**Found by** a model's independent test.

**Symptom.** A rule recorded the `delta` of a shrinking gauge histogram. Prometheus then discarded each whole scrape of `/federate`: "observation count is negative".

**Cause.** Rules may record negative counts, which the exposition format does not allow.

**Fix.** Federation omits such histograms, and names one in `X-Panedb-Warning`.

**Test.** `TestFederationOmitsHistogramsThatFailAScrape`.

**Cost.** Those series are available only by query, export or remote read.
