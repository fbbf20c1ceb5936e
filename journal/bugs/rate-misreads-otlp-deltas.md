# `rate` misread OTLP deltas

**Found by** a model's independent test, known-rules/07 (KB1).

**Symptom.** A true rate of 2 read 0, with status 200.

**Cause.** Deltas are stored as sent, under a counter's name, with no mark.

**Fix.** The query is refused, and the deltas are still saved. A right `rate` needs start times, which are not stored; journal/sender-pairs.md has the rejected ways of converting deltas. Before a delta, a node saves a marker sample for its name, job and 5 minutes. A counter function gets `delta-is-no-counter` if a marker matches it in or after its range, so one new delta also covers what earlier releases stored. A cluster document says that markers exist, so other clusters read none.

A temporality label was rejected: it would split every such series at the upgrade. A document with all names would grow with clients' input, and backups would lack it.

Limits: a job that mixes temporalities under one name is refused as a whole. Deltas of senders that stopped before the upgrade have no marker. A cluster's first marker takes effect on other nodes a round later.

**Test.** `TestOpenTelemetryDeltasAddUpOverTime`.

**Cost.** One series for each name and job. In a cluster with deltas, one read of one partition for each epoch and range; not measured.
