# Distinct OTLP streams became one series

**Found by** a model's independent tests, clients/06, interfaces/02, interfaces/06, interfaces/11, upgrades/02, senders/07 and senders/08.

**Symptom.** Two scopes with one metric name, points that differ in `job` or `instance`, and some resources that differ in `service.namespace` were merged, with a full success.

**Cause.** The translator drops scopes, overwrites `job` and `instance`, and sanitizes names. The resource hash skipped service attributes that `job` does not preserve.

**First fix**, in release 7a90b46. From cluster version 2, overwritten attributes get the prefix `exported_`. A replicated table (`partition/registry.go`) gives each job, translated name and set of label names to the first instrument that sends it. The others get `otel_scope_name` and `otel_stream_hash`, in every request and on every node. An ambiguous `job` likewise belongs to the first service, and another gets a resource hash. Labelling every scope would rename every OTLP series of every user.

**Failed attempts.** Separating the streams of one request made a point's series depend on its batch: exports from before and after a library upgrade doubled a sum (interfaces/02), a stream moved into the series of one that had ended (senders/07), and streams of different requests still merged. A gauge and a sum of one name merged too (interfaces/06), as did a histogram's `_count` and a gauge (senders/08). Hashing every ambiguous `service.name` renamed series that collided with none (interfaces/11).

**Bugs of the table**, found by a model's independent tests. One job's refused names filled it (streams/09): a job now gets a quarter (`TestOneGroupCannotFillARegistry`).

- A renamed scope got new labels for good, and a sum counted both series for the lookback (streams/10). A later instrument now gets labels only once it is concurrent with another (`otlp/successors.go`), and the table remembers that. Ending the old series with a stale marker was rejected: the new labels would still break the matching of operators.
- That rule also put the first delta of a later scope into the plain series. Resent after its scope had got labels, it counted twice (deltas/01), and a pair dropped it as a copy (deltas/06). A later instrument's deltas now always get labels (`TestFirstDeltaOfALaterScopeHasStreamLabels`). So a renamed scope's deltas start a new series; no total changes.
- After a restore, the order of one export decided which scope took the plain series (streams/01). Among new ones, those with a restored `otel_stream_hash` now come last, and the lowest hash first; no decided name changes. Forcing labels on each restored hash had made a stream's series depend on the node (registry/02), and renamed plain series (registry/03).
- A second version of a scope could take the first one's series (streams/11). The table now has the time at which a job first sent each version, and the oldest of an export keeps the series. Deciding by start time had exchanged the series at each counter reset (registry/05; `TestResetKeepsTheSeriesOfAScopeVersion`).

**What no table could fix:**

- The first cumulative value or gauge of a scope that starts later, and never shares an export, is the same as that of a renamed one, and entered the plain series.
- Two versions of a scope in different requests look like an upgrade, and shared a series.
- No backup had the table, so scopes could exchange series after a restore (the rest of streams/01).
- If two concurrent scopes had one metric name, the renaming of either gave it new labels.

**Fix.** [Labels depend on the point alone](../otlp-labels.md), and include its scope. The table now serves only the points from before an upgrade. It holds 262,144 entries, a quarter of them for one job.

**Test.** `TestEachOTLPPointIsSavedOnceWithItsOwnLabelsOrRefused`, `TestOTLPStreamsKeepSeriesOfTheirOwn`, `TestEachScopeAndVersionHasItsOwnSeries`, `TestStreamsWithEqualLabelsNeverShareASeries`.
