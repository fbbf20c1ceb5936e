# A large write never found its memory free

- **Found by:** a model's independent test, watermark/03, and nodes/06 for forwarded writes.
- **Showed as:** 503 `write-overloaded` at every retry of a request that fits `--write-memory` alone, beside a steady stream of small ones.
- **Cause:** A reservation succeeded or failed at once, so overlapping small writes always won.
- **Fix:** A large request that has been refused for 3 s pauses the admission of new writes, and waits for those in progress (`ingest/admission.go`). It is then served, or gets its 400 if it can never fit. A leader does the same at once for a large forwarded write, and forwarded writes wait in a pause too.
- **Test:** `TestRetryOfALargeWriteIsServedBesideContinuousSmallOnes`, `TestLargeForwardedWriteWaitsForMemory` and `TestPauseDelaysNewWritesAndIsRateLimited`.
- **Cost:** New writes on that node wait for up to 3 s, at most once in 10 s. Throughput under overload was not measured.
- **Still open** (a model's independent test, delays/07): requests that each take most of `--write-memory` arrive at several nodes together. Each holds its node's memory while the others refuse its forwarded parts, and the pauses delay all other writes by 3 s. Pausing only after 3 s of refusals of forwarded writes did not help, since that state lasts until the write timeout. The pause stays, because a write that starves loses samples. The expected failure is `test/known/scripts/delays/07-large-writes-pause-each-other.py`.
