# One old OTLP point failed its request

**Found by** a model's independent test, clients/07 and limits/21.

**Symptom.** A point from 1970 gave 400 `write-too-large`. One that was an hour old made the reply reject 21 points, of which 20 were saved.

**Cause.** The translator writes `target_info` every 150 s from the oldest point to the newest. The reply counted samples, not points.

**Fix.** `target_info` is written only at times of the resource's points. Partitions report only counts of refused samples, so after a refusal one sample of each point is sent again and counted. A point of which only other samples are refused is not counted, but the count is then at least 1.

**Test.** `TestTargetInfoIsWrittenOnlyAtDataPoints`, `TestOTLPReplyCountsDataPoints`.

**Cost.** One more round trip for a request with refused samples.
