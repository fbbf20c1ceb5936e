# Distinct OTLP streams became one series

**Found by** a model's independent tests, clients/06, interfaces/02, interfaces/06, interfaces/11, upgrades/02, senders/07 and senders/08.

**Symptom.** Two scopes with one metric name, points that differ in `job` or `instance`, and some resources that differ in `service.namespace` were merged, with a full success.

**Cause.** The translator drops scopes, overwrites `job` and `instance`, and sanitizes names. The resource hash skipped service attributes that `job` does not preserve.

**Fix.** From cluster version 2, overwritten attributes get the prefix `exported_`. A replicated table (`partition/registry.go`) gives each job, translated name and set of label names to the first instrument that sends it. The others get `otel_scope_name` and `otel_stream_hash`, in every request and on every node. An ambiguous `job` likewise belongs to the first service, and another gets a resource hash. Labelling every scope would rename every OTLP series of every user.

**Failed attempts.** Separating the streams of one request made a point's series depend on its batch: exports from before and after a library upgrade doubled a sum (interfaces/02), a stream moved into the series of one that had ended (senders/07), and streams of different requests still merged. A gauge and a sum of one name merged too (interfaces/06), as did a histogram's `_count` and a gauge (senders/08). Hashing every ambiguous `service.name` renamed series that collided with none (interfaces/11).

**Bugs of the table**, found by a model's independent tests. One job's refused names filled it (streams/09): a job now gets a quarter (`TestOneGroupCannotFillARegistry`). Two other fixes were undone, so their bugs are open:

- No backup has the table, so after a restore the other scope can come first and take the plain series (streams/01). Registering each restored `otel_stream_hash` made a stream's series depend on the node (registry/02), and renamed plain series (registry/03; `TestRestoreDoesNotRenameAPlainStream`).
- A second version of a scope can take the first one's series (streams/11). Deciding by start time exchanged the series at each counter reset (registry/05; `TestResetKeepsTheSeriesOfAScopeVersion`).

**Still open:** a renamed scope gets new series, so a sum counts both for the lookback (streams/10, `TestRenamedScopeCountsTwiceForTheLookback`). Its first point looks like that of a second scope, and merging those for good is worse, so the table was not undone. Two versions of one scope that run side by side are separated only within one export or millisecond of a request. Across requests they look like an upgrade, which must continue its series.

**Test.** `TestOTLPScopesOfDifferentRequestsGetDistinctSeries`, `TestDistinctStreamsGetDistinctSeriesInAnyRequest`, `TestOnlyCollidingStreamsChangeLabels`, `TestSuffixedSeriesShareNoSeriesWithAnotherMetric`. `TestVersionsOfAScopeInDifferentRequestsMerge` is an expected failure.

**Cost.** Colliding series change labels once, and an export that is resent across the switch to version 2 counts twice in them. So does an instrument that a job replaces by another of the same translated name. A node waits for one partition when it first sees a name, and every 6 hours. The table holds 262,144 names; when it is full, it drops those unused for 2 days, and records no others until then. Services with an ambiguous `job` can swap series after a restore too. Speed is not measured.
