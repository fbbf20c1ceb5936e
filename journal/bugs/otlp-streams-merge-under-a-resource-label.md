# Two streams of one OTLP instrument merged under a resource label

**Found by** a model's independent test, senders/03.

**Symptom.** One point had `k8s.namespace.name` with the value of its resource, and another lacked it. Equal deltas counted once, with a full success. Unequal values got `sample-conflict` in every export. Deltas with an empty attribute and without it also counted once.

**Cause.** The translator fills a missing or empty label from the resource. The hash of the series had only the point's attributes, and the identity of a delta had none.

**First fix**, for deltas. The identity of a delta has all attributes but replica labels, so the partition moves the second to the next free millisecond, in any request. An empty attribute still makes no series of its own.

**Failed attempt.** Stream labels for one of two such counters or gauges in an export moved a stream to another series whenever its sibling started or ended, which gave wrong sums and rates in place of a refusal (a model's independent tests, scopes/01 and scopes/05). It is undone.

**Rejected.** Stream labels for such deltas depend on the export, so one that is resent alone would count twice. The table of names would relabel streams that never collide.

**Fix.** An attribute that equals a label of its resource is also kept as `exported_NAME`, [whatever other streams exist](../otlp-labels.md). An empty attribute equals an absent one, as an empty label does in every protocol; deltas that differ only in one are all saved.

**Test.** `TestOTLPStreamsKeepSeriesOfTheirOwn`, `TestLabelsOfAPoint`.

**Cost.** A collector that copies resource attributes to its points gets each of those labels twice.
