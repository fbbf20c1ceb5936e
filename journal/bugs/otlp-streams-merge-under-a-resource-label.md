# Two streams of one OTLP instrument merged under a resource label

**Found by** a model's independent test, senders/03.

**Symptom.** One point had `k8s.namespace.name` with the value of its resource, and another lacked it. Equal deltas counted once, with a full success. Unequal values got `sample-conflict` in every export. Deltas with an empty attribute and without it also counted once.

**Cause.** The translator fills a missing or empty label from the resource. The hash of the series had only the point's attributes, and the identity of a delta had none.

**Fix.** The identity of a delta has all attributes but replica labels, so the partition moves the second to the next free millisecond, in any request. For other points, the hash of the series omits an attribute that the resource supplies, so one of two in an export gets stream labels. An empty attribute still makes no series of its own.

**Rejected.** Stream labels for such deltas depend on the export, so one that is resent alone would count twice. The table of names would relabel streams that never collide.

**Still open.** The limits of [deltas of one millisecond](otlp-deltas-in-one-millisecond.md) apply: with a replica label, the two count once. Counters and gauges that never share an export stay in one series, as those of [two scope versions](otlp-streams-merge.md) do.

**Test.** `TestDeltasWithEqualTranslatedLabelsCountOnceEach`, `TestCountersThatDifferInAResourceLabelGetDistinctSeries`.

**Cost.** The second delta is stored 1 ms later, so a window that ends exactly at its time lacks it, and the next has it. A counter that joins an export can take the plain series from the other. Speed is not measured.
