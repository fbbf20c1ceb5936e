# Two OTLP deltas of one millisecond counted once

**Found by** a model's independent tests, clients/20 and interfaces/05.

**Symptom.** Equal deltas that ended 0.4 ms apart gave a total of 1, with a full success.

**Cause.** Timestamps are milliseconds, so the second looked like a resend.

**Fix.** The intervals of a stream are disjoint, so no delta of 10 ms or more ends in the 9 ms after a shorter one. Only short deltas, and those with no start time, need state: each registers the first free of those milliseconds in a replicated table (`partition/registry.go`), which a resend finds again until it is too late.

**Failed attempts.** Moving a short delta to the next millisecond, with no state, made it collide with its successor (interfaces/05). Refusing the second delta worked only within a request. Adding deltas up was rejected, because a resend in other batches would not be equal, and so was a label, which splits `sum_over_time`.

At first one job could fill the table (streams/04). Moving each empty interval by 1 ms, for streams/03, doubled every such delta that was resent across an upgrade (a model's independent test, registry/04), and was undone (`TestEmptyIntervalKeepsItsTimestamp`).

**Still open:** an empty interval that ends with the longer delta before it is taken for a resend (streams/03). So are equal deltas of one millisecond and different requests whose intervals overlap, as when two processes have equal resources. Every delta would need an entry. Beyond 65,536 short deltas in a lateness window, or a quarter of that for one job, further ones are not recorded either.

**Test.** `TestDeltasOfOneMillisecondCountOnceEach`, `TestConsecutiveDeltasGetDistinctTimestampsInAnyRequest`. `TestOverlappingDeltasOfOneMillisecondCountOnce` is an expected failure.

**Cost.** A request with such a delta first waits for up to 10 commits of one partition, usually one. A new command kind, peer reply and manifest section. Speed is not measured.
