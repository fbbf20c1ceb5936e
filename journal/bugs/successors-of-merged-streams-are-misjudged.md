# Streams with removed labels collided with their successors, or merged

**Found by** a model's independent test. In each case a write removes `otel_resource_hash`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A restart from `service.version` "1.9" to "1.10" got `otlp-collision` for 5 minutes | Only the first is the text of a number, and the hash of such types was in the fingerprint, which allows no takeover | It is in the `MergeTag`, from the [merge switch](sums-of-merged-deltas-have-no-identity.md#the-upgrade) on | `TestRestartWithAnotherAttributeTypeContinuesASeries` |
| So did a rollback | No former owner could return, lest streams whose start moves with each point alternate | An ownership records that its stream has kept its start, and then it can return | `TestRestartedProcessContinuesASeriesWithRemovedLabels`, `TestStreamsWhoseStartsMoveDoNotAlternate` |
| Of five runs of a job that arrived newest first, four were refused | An ownership lacked the start of its stream, so any earlier sample looked concurrent | It records that start | `TestRunsOfAProcessContinueASeriesInAnyOrder` |
| The `up` of 0 of a failed target of the Collector was refused, so nothing paged | A failed scrape has fewer resource attributes, and a gauge has no start time | The points of a failed scrape belong to no stream, and end the ownership, so the target can return with other attributes | `TestScrapedTargetWithoutItsResourceHashOutlastsItsFailures` |
| Beside a rule that sets a replica label, the counters of two pods merged silently | All labels that such rules discard were exempt. That had become needless when ownerships were divided by sender | Only deltas, whose identities cover the whole source, and the hash of the resource keep the exemption | `TestRuleThatSetsAReplicaLabelMergesNoCounters` |

**Cost.** The new facts are spare bits of an ownership, which only a write of cluster version 7 sets. If two targets collide, a failure of the refused one is saved in the other's series.
