# A restore does not revise what senders wrote before it

- **Found by:** a model's reading of the [restore of sender state](../restored-sender-state.md).
- **Showed as:** senders wrote to the target first, at times that the backup covers too. The backup's samples of one OTLP stream then joined those of a colliding stream that owned the series in the target. A restored stale marker also stayed, although a stalled replica's earlier backlog refuted it.
- **Cause:** the restored state decided only on later samples of senders. Restored samples passed no check of ownership, and a marker was refuted only when a sender's value arrived.
- **Fix for streams:** a partition keeps the restored ownerships that collide with its own. A restored sample within one gets its fingerprint, and passes the check of a sender's sample. Refusing the whole ownership would lose hours of a stream for one colliding minute. They expire with the ownership that they collide with, since their own times may already be old.
- **Fix for markers:** after the elections, the stored markers are compared with the pauses of both sides. Its tests found two more cases. A live replica's marker stayed if the restored values that refute it were deduplicated, so two consecutive values of a backup now refute the markers between them. And a replica that resumed in the target cancelled the other's marker, since its own pause was only in the backup; that pause now counts as a late marker.
- **Fix for streams before the lateness window:** ownerships expired with the window, in the source and in the target. Keeping each until retention would take 24 bytes for every series that ever had an OTLP point, in memory and in each checkpoint. But a fingerprint covers label names and few values, so series of one *shape* nearly always share it. From cluster version 5 an expired ownership is merged into its shape's, and stays with its series only if the shape has another instrument at that time. A restore narrows the shape's span to the series' samples, and then applies the check above. One entry for each metric name would not do: scopes and sets of attributes differ within a name. Samples from before version 5, and shapes beyond 65,536 in a partition, have no fingerprint. Like an import, they are [refused where both streams have a regular interval](import-merges-sources.md), or an equal timestamp, and otherwise merge (`TestRestoredStreamWithoutAFingerprintMergesWithACollidingOne` and `TestRestoredStreamBeyondTheKeptShapesMergesWithACollidingOne`, both expected failures). Refusing every overlap would also refuse the late samples of the same stream, which its sender delivers to the target.
  Without a fingerprint, no restore can decide. In one history a sender gave the source a few points of the instrument `a.b`, and the target the others. In another those few were of `a_b`. The backup and the target have the same bytes in both, and the points must be saved in the first and refused in the second. Another model has checked this proof.
  Removing the bound on shapes fixed the second test, and was not kept. A client chooses its shapes, and they stay until retention: a million took 107 MB in one replica and 29 MB in each manifest, against 7 MB and 2 MB with the bound. That memory is charged to the share of the lateness window, whose writes it would refuse. A fix needs the fingerprint in the store's files, beside each series.
- **Fix for markers before the lateness window:** a model's independent test found a series absent for 25 s after a restore, because pauses expire with the window. Only the samples are left. From cluster version 6, a restore into a cluster with senders ends with the *spans* of each series (`pair/spans.go`): its ranges of consecutive values, and its markers with their neighbors. A stored marker within such a range is the other side's, and is deleted. So is a restored marker between the other side's values of consecutive scrapes. If both sides failed, neither rule applies. The spans of a file begin with two samples of the previous one, and need no pause, so they also cover two values in different files, and a pause without a known end.
  Only a series for which the partition has [recorded a sender](imports-guess-pairs-from-timestamps.md) loses a marker. An earlier form also took doubled timestamps for a pair, which two servers give too.
- **Wrong at first:** one foreign neighbor sufficed for a restored marker. A replica that resumed within half an interval after the other's marker then deleted it, although both had failed. A model's independent test, `TestSpansOfManySeriesDeleteOnlyRefutedMarkers`, found that.
- **Not built:** deciding in the write of each file. Its first value does not show whether the previous file ended with a marker, and the store may have deduplicated that.
- **Cost (not measured):** the command reads the overlapping files once more, with a map entry for each series. A partition without redundant senders ignores the spans.
- **What stays:** a marker after the other side's last sample, as [beside a stalled replica](outage-lets-one-replica-end-series.md).
- **Tests:** `TestRestoreAfterItsSendersMergesNoStreamAndKeepsNoRefutedMarker`, and `late_restore_test.go` in `internal/partition`. `TestRestoreMergesNoStreamsWhoseOwnershipsHaveExpired` and `instruments_history_test.go` cover the expired ones. `TestRestoreAfterTheLatenessWindowKeepsOnlyTheMarkersOfBothReplicas` and `spans_test.go` cover the old markers.
