# A large write never found its memory free

- **Found by:** a model's independent test, watermark/03, and nodes/06 and delays/07 for forwarded writes.
- **Showed as:** 503 `write-overloaded` at every retry of a request that fits `--write-memory` alone, beside a steady stream of small ones.
- **Cause:** A reservation succeeded or failed at once, so overlapping small writes always won.
- **Fix:** A large request that has been refused for 3 s pauses the admission of new writes, and waits for those in progress (`ingest/admission.go`). It is then served, or gets its 400 if it can never fit. A forwarded write that does not fit, or arrives in a pause, uses an overflow that only forwarded writes share, in the order of their arrival. Those wait only for commits, so no cycle of waits can form.
- **Failed attempts:** Forwarded writes started pauses and waited in them. Each large request held its node's memory while its parts waited on the others, and all writes stopped for 3 s in every 10 (delays/07). Pausing only after 3 s of refusals did not help, since that cycle lasts until the write timeout.
- **Test:** `TestRetryOfALargeWriteIsServedBesideContinuousSmallOnes`, `TestPauseDelaysNewWritesAndIsRateLimited`, `TestForwardedWriteWaitsForNoRequestOrPause` and `TestForwardedWritesShareABoundedOverflow`.
- **Cost:** New writes on that node wait for up to 3 s, at most once in 10 s. Writes can hold 1.75 times `--write-memory`, within `--memory-limit`. Throughput under overload was not measured.
