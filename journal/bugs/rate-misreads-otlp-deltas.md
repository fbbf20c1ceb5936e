# `rate` misread OTLP deltas

**Found by** a model's independent test, known-rules/07 (KB1).

**Symptom.** A true rate of 2 read 0, with status 200.

**Cause.** Deltas are stored as sent, under a counter's name, with no mark.

**Fix.** The query is refused, and the deltas are still saved. A right `rate` needs start times, which are not stored; journal/sender-pairs.md has the rejected ways of converting deltas. With the first delta of a name and job in each 5 minutes, a node saves a marker sample. A counter function gets `delta-is-no-counter` if a marker matches it in its range, or in the 5 minutes before. A cluster document says that markers exist, so other clusters read none.

A temporality label was rejected: it would split every such series at the upgrade. A document with all names would grow with clients' input, and backups would lack it.

A model's independent tests broke the first version. A marker also refused all earlier ranges, to cover deltas of earlier releases; so one delta failed a rule's past steps and erased their points (interfaces/01). Refused deltas got markers of any size, and each query listed all markers (interfaces/03, interfaces/07). At the series limit markers were refused (interfaces/04). A marker now has the time of a delta, follows a save that has not refused everything, and is looked up by the selector.

A recorded copy of deltas has no marker, and `rate` misread it. The check now follows a recorded name to the selectors whose values reach its points, for the times of each definition.

**Still open:** a marker outlives the deletion of its deltas (the rest of interfaces/03). Deltas that earlier releases stored have no marker. So has a recorded copy whose rule was removed over a day ago, or is in another cluster. A job that mixes temporalities under one name is refused as a whole.

**Test.** `TestOpenTelemetryDeltasAddUpOverTime`, `TestRateOverARecordedCopyOfDeltasIsRefused`.

**Cost.** One series for each name and job. In a cluster with deltas, one read of one partition for each epoch and range; not measured.
