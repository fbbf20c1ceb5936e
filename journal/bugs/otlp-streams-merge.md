# Distinct OTLP streams became one series

**Found by** a model's independent tests, clients/06, interfaces/02, interfaces/06, interfaces/11, upgrades/02, senders/07 and senders/08.

**Symptom.** Two scopes with one metric name, points that differ in `job` or `instance`, and some resources that differ in `service.namespace` were merged, with a full success.

**Cause.** The translator drops scopes, overwrites `job` and `instance`, and sanitizes names. The resource hash skipped service attributes that `job` does not preserve.

**Fix.** From cluster version 2, overwritten attributes get the prefix `exported_`. A replicated table (`partition/registry.go`) gives each job, translated name and set of label names to the first instrument that sends it. The others get `otel_scope_name` and `otel_stream_hash`, in every request and on every node. An ambiguous `job` likewise belongs to the first service, and another gets a resource hash. Labelling every scope would rename every OTLP series of every user.

**Failed attempts.** Separating the streams of one request made a point's series depend on its batch: exports from before and after a library upgrade doubled a sum (interfaces/02), a stream moved into the series of one that had ended (senders/07), and streams of different requests still merged. A gauge and a sum of one name merged too (interfaces/06), as did a histogram's `_count` and a gauge (senders/08). Hashing every ambiguous `service.name` renamed series that collided with none (interfaces/11).

**Bugs of the table**, found by a model's independent tests. One job's refused names filled it (streams/09): a job now gets a quarter (`TestOneGroupCannotFillARegistry`).

- A renamed scope got new labels for good, and a sum counted both series for the lookback (streams/10). A later instrument now gets labels only once it is concurrent with another (`otlp/successors.go`), and the table remembers that. Ending the old series with a stale marker was rejected: the new labels would still break the matching of operators.
- That rule also put the first delta of a later scope into the plain series. Resent after its scope had got labels, it counted twice (deltas/01), and a pair dropped it as a copy (deltas/06). A later instrument's deltas now always get labels (`TestFirstDeltaOfALaterScopeHasStreamLabels`). So a renamed scope's deltas start a new series; no total changes.
- After a restore, the order of one export decided which scope took the plain series (streams/01). Among new ones, those with a restored `otel_stream_hash` now come last, and the lowest hash first; no decided name changes. Forcing labels on each restored hash had made a stream's series depend on the node (registry/02), and renamed plain series (registry/03; `TestRestoreDoesNotRenameAPlainStream`).
- A second version of a scope could take the first one's series (streams/11). The table now has the time at which a job first sent each version, and the oldest of an export keeps the series. Deciding by start time had exchanged the series at each counter reset (registry/05; `TestResetKeepsTheSeriesOfAScopeVersion`).

**Still open:**

- The first cumulative value or gauge of a scope that starts later, and never shares an export, is the same as that of a renamed one, and enters the plain series (`TestFirstPointOfALaterScopeEntersTheSeriesOfTheFirst`). If the two never reach one node, they stay merged, as in release f86673b.
- Cumulative values and gauges of two versions of a scope in different requests look like an upgrade, and share a series (`TestCountersOfScopeVersionsInDifferentRequestsMerge`). Their deltas add up correctly.
- No backup has the table. After a restore, a scope that had labels takes the plain series if it arrives alone, or before the restore (the rest of streams/01). Two versions of a scope can exchange series too.
- If two concurrent scopes have one metric name, the renaming of either gives it new labels.

**Test.** `TestOTLPScopesOfDifferentRequestsGetDistinctSeries`, `TestDistinctStreamsGetDistinctSeriesInAnyRequest`, `TestOnlyCollidingStreamsChangeLabels`, `TestSuffixedSeriesShareNoSeriesWithAnotherMetric`, `TestRenamedScopeContinuesItsSeries`, `TestScopeThatJoinsAnExportKeepsItsLabels`, `TestScopesThatAlternateInOneSourceAreSeparated`, `TestRestoredStreamKeepsItsLabels`, `TestOrderOfAnExportDoesNotDecideBetweenNewStreams`, `TestVersionThatJoinsAnExportLeavesTheSeriesToTheOlder`.

**Cost.** Colliding series change labels once, and an export that is resent across that change counts twice in them. A node waits for one partition when it first sees a name or a version, and every 6 hours; for a renamed scope, every minute. The table holds 262,144 entries; when it is full, it drops those unused for 2 days, and records no others until then. Services with an ambiguous `job` can swap series after a restore too. Speed is not measured.
