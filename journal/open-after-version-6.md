# What the fixes of cluster version 6 left open, replaced and cost

The [known issues](../docs/known-issues.md) list the open bugs that a run has shown. This entry has the rest, for the next fixes.

## Open, from reading the code

| Area | Trigger and effect |
|---|---|
| Deletion | A sender wrote a recorded name during a pending deletion, and a backup from then is restored by samples: the restore drops those samples with the rule's points |
| Deletion | Partitions ignore a deletion ID below their last without an error. After a restore by files that skips no epochs, an ID may be too low |
| Deletion | A step that is evaluated just before a deletion, `keep_firing_for`, and `lagging_producers` can keep a deleted label |
| Retention | Balancing leaves a node over `--retention-size` for more than an hour, and history expires. It needs balancing by bytes |
| Retention | Unstored points lose their oldest inputs if a rule's window exceeds the retention, or the size limit has shortened it |
| Restore | A new cluster without `--backup-target` cannot know of a backup. If a current sample precedes the restore, other senders' older backlog is refused, and a resent OTLP export from before the source's label switch counts twice |
| Restore | A backup of bbeab1f or earlier does not state its senders, so its restore can pass a held watermark by half a lateness window |
| Restore | The goroutines of a backup's transfers have no recovery from a panic. The memory of the partitions that a restore opens at once was not measured |
| Restore | Restored OTLP streams without a fingerprint merge if they are irregular, adjacent or recent deltas. A restore by samples through a forced recovery was not examined |
| Import | At times at which a pair has written a series live, another imported value at an equal timestamp counts as the other replica's. Two imported replicas can overlap by one sample |
| Writes | Rule markers of another cluster that were stored before version 6 are read as the cluster's own. A client's `ALERTS` samples 1 ms apart are read as corrections |
| Writes | A sum of over four deltas that relabeling merges counts twice if a sender resends them in another grouping. One tenant's deltas can fill the delta memory of a node |
| Tenants | A node that is cut off while the cluster gets its first runtime configuration writes without that relabeling. A lease for every cluster stopped all writes without a coordinator, and was withdrawn |
| Tenants | While a member is down, a token whose file was deleted stays valid. `blocked_queries` is read without the lease |
| Alerts | All nodes are replaced by empty ones with changed rule files, and the old rules stay. "Publish if no member has the cluster's files" would undo a reload once its node has left |
| Alerts | An alert that starts in time and ends while an ended late firing inhibits it does not page |
| Watermark | The five extensions of a hold remain; one deadline for each hold was not written |

## Seen once, and not traced

- A host that was 9 minutes behind before an outage of 75 s got `sample-too-late` after the restart, with the watermark 11 minutes ahead of its sample.
- After a pause of two of three nodes for 35 s, the watermark stood for about 100 s more. Most producers had ended without stale markers.
- `sum(histogram_count(rate(R[1m] offset 30)))` over a recorded `rate` of native histograms gave 0.0181, and Prometheus 0.0133.
- `absent(h{svc!="db",svc="api"})` had other labels than in Prometheus.
