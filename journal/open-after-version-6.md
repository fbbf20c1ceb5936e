# What the fixes of cluster version 6 left open, replaced and cost

This is the state at release 4df59eb. [A later entry](open-after-version-7.md) has what is still open.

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
- With one node still on bbeab1f, a revoked token was accepted for 5 s after that node's partition ended.
- After one write had got the 503 of its rate, a quarter of that tenant's next answers lacked the newest scrape of hosts that were never refused.
- A remote read with only `{__replica__="a"}` returns every series without that label.
- In a simulation of 2,911 gateways on commit 388f5a8, 18 lost samples that bbeab1f accepts. Commit a2cee67 may have fixed them.

## Tests that have not landed

Commit bc1689d2bed8addc6353368c8d3f4ef466790290 is in the history of main without its files. Its last five commits can be cherry-picked:

- `TestTenantsBackupsAndCombinedWritesUnderFaults` and `faultcheck run --combined`. They passed seven of seven runs on earlier commits; the other fault tests were not run with their shared code. The failure that [refused the unreleased work](unreleased-branch.md) was the checker's: it took a standby's held sample for saved at its reply. Their journal entry has the evidence.
- A check of the order and count of replayed notifications in the upgrade test, which passed three runs.
- Resends of deltas at any age in `TestOTLPPointsCountOnceThroughARollingUpgrade`. With `-label-switch-delay 11m` on commit 76ce783, an old resend got `sample-too-late` and `sample-conflict`. Commit c0540e4 may have fixed the first.

## Replaced tests

A model that had not written them read the changes of all existing tests through commit 388f5a8. None was deleted without a replacement. These are not as strict, or expect something else:

| Test | Change | Verdict of the review |
|---|---|---|
| `TestDelayedProducerWithALongIntervalDoesNotHoldTheWatermarkAfterAFault` | 2 minutes instead of 30 s | Against the promise. [Restored](bugs/early-scrape-of-a-delayed-producer.md) |
| `TestLateScrapeBeforeAFaultHoldsTheWatermarkForOneTimeToReturn`, `TestOneLateScrapeOfASilentProducerIsNoBacklog` | Older scrapes now arrive during the silence. A pure pause holds the watermark for 7 to 10 minutes under recurring faults | One review accepts that for the resumed sender's backlog, the other only in part |
| `TestSecretHasExactlyTheTokensOfItsFile` | A missing file accepts no token | It reverses a documented behavior, and fails closed. The changelog has the step |
| `TestClusterTimeOutlastsAStepAndASuspension` | Weaker after a suspension, stricter after a step | Supported |
| `TestLongLoopsEndAtTheTimeout` | One of 16 cases may finish in time | Supported |
| `checkRoundTrip` in `test/backups` | Half the series, in one block for each partition | Narrower: it no longer covers several blocks |
| `TestVmctlLoadsPrometheusBlocks` | Repeats `vmctl` until it reports all samples | Justified |
| Four tests of restores | They end the wait for restored senders by the admin call | Supported, and slightly weaker |
| `TestFullQueueHoldsItsRuleAndDropsNothing`, `TestFailingTenantsDelayNoOtherPage` | Any other error of the rule passes; no refused sender of history | Supported, and slightly weaker |
| Scenarios of silent hosts and of lengthened firings | A `for` completes after 90 s; a lengthened firing is sent again | Supported once [faults are excepted](bugs/lost-node-completes-a-for.md) |

Not reviewed, since they changed later: `TestRawReadsStateWhatAQueryStates`, `TestIdentitiesOfExpiredDeltasHaveABound`, `TestTargetInfoHasEveryResourceAttribute`, `TestRateOfAHistoryLoadHoldsNoOtherTenantsWatermark`, `TestRestoreOfAnIdleClusterWithRules`, and the comparison of epochs in `checkRoundTrip`.

## Cost

The main job ran on Kubernetes with 15,000 hosts, three local nodes of 8 cores each, 50 s of warm-up and 45 measured seconds. Release bbeab1f and commit 76ce783 alternated three times, on a machine whose other tenants took much of its CPU. No answer was wrong, and no query missed.

| Median (range) | bbeab1f | 76ce783 |
|---|---|---|
| Cores | 2.13 (2.05 to 2.25) | 1.94 (1.72 to 2.04) |
| Anonymous bytes per series copy | 406 (405 to 449) | 406 (384 to 409) |
| Write p99, ms | 82 (69 to 97) | 68 (59 to 69) |
| History, thousands of samples per server CPU-second | 547 (450 to 616) | 540 (505 to 555) |

So the fixes have no cost that this run can show. It has no tenants, deletions or OTLP, and is too short for a claim of a gain.
