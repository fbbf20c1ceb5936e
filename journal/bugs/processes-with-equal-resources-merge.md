# Two processes with equal OTLP resources merge into one counter

- **Found by:** a model's independent test.
- **State:** Open. One attempt failed.
- **Shows as:** Two processes use the default resource of the Go SDK, which has no `service.instance.id`, and each counts 10 requests a second. Their points alternate in one series with only full successes, and `rate` is 130.6 instead of 20. Release 60c1749 does the same.
- **Cause:** Resource, scope and attributes are equal, so OTLP's identity makes them one stream with two writers. Only their start times differ, and those are compared only for points that have lost a label.
- **The same cause:** Two streams of one process whose attributes differ only in an empty value, which is no part of an identity. Their `rate` was 106.5 instead of 2, with requests that the test wrote itself.
- **Attempt:** Each other cumulative point with a start time got a `MergeTag` from that time. On a real node the second process then got `otlp-collision`, and the rate was 10.0. But it also refused a single sender whose start time moves with each point: in 12 seeds of `TestEachOTLPPointIsSavedOnceWithItsOwnLabelsOrRefused`, and in three other tests. It was not committed, since that refuses samples in ordinary use.
- **Next:** Refuse only once the owner has shown a fixed start, and has written again after the other's start. That changes how a logged write applies, and gives every OTLP series a second ownership, whose memory was not measured.
- **Test:** `TestProcessesWithEqualResourcesShareASeries` is the expected failure.
