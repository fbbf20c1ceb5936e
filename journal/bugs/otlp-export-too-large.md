# A default OTLP export was refused as too large

**Found by** a model's independent test, clients/09.

**Symptom.** A 1 GiB node gave 400 to 9,000 histogram points in 4 MB, and to 2,000 float histograms in a remote write.

**Cause.** All 18 samples of every point were held at once. A remote-written histogram kept the charge for its worst-case decoded size.

**Fix.** An OTLP request is parsed and checked whole, then translated and saved in parts, oldest first. A histogram's charge is reduced to its decoded size. The parsed request must still fit: it is charged eight times its size.

**Test.** `TestOTLPRequestLargerThanWriteMemoryIsSavedInParts`, `TestFloatHistogramsAreChargedByTheirSize`.

**Cost.** None for requests that fitted before.

## Open: a default Collector and a large target

A model's independent test let the Collector scrape one target of 100,000 series. Its `batch` processor has no maximum by default, so each scrape is one request. An idle node with `--memory-limit 2GiB` refused every export with 400 `write-too-large`, which the Collector drops. `parseRequest` and `unmarshalRequest` charge eight times the body before the translation in parts begins. `send_batch_max_size: 8192` avoids it. No fix was tried; `TestLargeScrapeOfTheCollectorIsRefused` is the expected failure.
