# Two OTLP deltas of one millisecond counted once

**Found by** a model's independent tests, clients/20, interfaces/05 and streams/03.

**Symptom.** Equal deltas that ended 0.4 ms apart gave a total of 1, with a full success.

**Cause.** Timestamps are milliseconds, so the second looked like a resend.

**Fix.** The intervals of a stream are disjoint, so no delta of 10 ms or more ends in the 9 ms after a shorter one. Only short deltas, and those with no start time, need state: each registers the first free of those milliseconds in a replicated table (`partition/registry.go`), which a resend finds again until it is too late.

That leaves empty and overlapping intervals, and those of two versions of a scope. So the log has a hash of each delta's instrument, version, start and end, and each series keeps the hashes of its newest 8 timestamps (`partition/deltas.go`). A delta whose millisecond has another hash moves to the next free one, or is refused. Only a collision moves it, so a resend across an upgrade keeps its timestamp.

**Failed attempts.** Moving a short delta to the next millisecond, with no state, made it collide with its successor (interfaces/05). Refusing the second delta worked only within a request. Adding deltas up was rejected, because a resend in other batches would not be equal, and so was a label, which splits `sum_over_time`.

At first one job could fill the table (streams/04). Moving each empty interval by 1 ms, for streams/03, doubled every such delta that was resent across an upgrade (a model's independent test, registry/04), and was undone (`TestEmptyIntervalKeepsItsTimestamp`).

**What that still lost:** an equal delta that arrived after 8 newer ones, and overlapping deltas of one millisecond from senders with a replica label. [Identities for the whole lateness window, and a declared mode](../delta-identities.md), replace that from cluster version 3.

**Test.** `TestDeltasOfOneMillisecondCountOnceEach`, `TestConsecutiveDeltasGetDistinctTimestampsInAnyRequest`, `TestDistinctDeltasThatEndTogetherCountOnceEach`, `TestEmptyIntervalInTheRequestOfItsPredecessorIsSaved`, `TestDeltasOfOneMillisecondMoveUntilNoneIsFree`, `TestResentDeltasWithoutRecordsCountOnce`, `TestEachDeltaOfAPairCountsOnce`.

**Cost.** A request with a short delta first waits for up to 10 commits of one partition, usually one. By calculation, about 220 bytes for each series of deltas, outside the memory budget. A new command kind, peer reply, column of writes and two manifest sections. Speed is not measured.
