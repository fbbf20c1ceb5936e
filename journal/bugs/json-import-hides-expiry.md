# An import of JSON lines into a new cluster hid the expiry of its samples

- **Found by:** two models' independent tests.
- **Showed as:** `vmctl` loaded 20 days into a new cluster with a retention of 15, and exited with 0. Every request got 204, and the oldest 5 days were gone.
- **Cause:** a cluster without a watermark accepts any age, and expires samples when the import gives it one. `panedb import` waits for that and compares. The HTTP import did neither.
- **Fix:** if the samples span more than the node's retention, the request waits for its watermark and replies 400 `restore-samples-refused` if some have expired. A client divides its history among many requests, each of which can be short. So until the first current watermark, the span starts at the cluster's oldest sample.
- **Rejected:** refusing by the clock, which would exclude an old data set from a cluster of its own; and always waiting for the watermark, which takes up to 30 s for each request with current samples.
- **Test:** `TestImportOfLinesIntoANewClusterReportsExpiredSamples`.
- **Cost:** until the first current watermark, a request that advances it opens one epoch and asks each partition for its extent.
