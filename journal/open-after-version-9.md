# What the fixes of cluster version 9 left open, replaced and cost

The [known issues](../docs/known-issues.md) list the open bugs that a run or a test has shown. This entry has the rest, for the next fixes. It replaces the open lists of [version 8](open-after-version-8.md), whose failed attempts still stand.

## Attempts that failed

| Bug | Attempt |
|---|---|
| A backlog of short series without stale markers exceeds a series limit | [Counting by event time](bugs/backlog-exceeds-the-series-limit.md) saved it, but let a late sender create 10,000 series under a limit of 200 |
| Retries meet short outages for over 9 minutes | [The attempt that keeps the samples](bugs/retries-meet-short-outages.md) left the watermark 1,230 s old beside one dead host |
| A series that began in an outage is refused | [A longer hold](bugs/unseen-series-is-refused-during-a-catch-up.md) deadlocked with `write-window-full` |
| A sender of history that stays behind holds a new cluster | [A shorter wait](bugs/history-sender-pauses.md) refused senders that were slow for a while |
| Late pushes hold the watermark after recurring outages | [Two attempts](bugs/late-pushes-hold-the-watermark-after-recurring-outages.md) raised the refusals, one from 139 to 346 of 40,000 |
| A producer that has ended and returns in a fault holds the watermark | [Three versions](bugs/returning-producer-holds-the-watermark.md) were undone: two refused the backlog of a delayed producer |
| Founders that lose all their files found a second cluster | [Two attempts](bugs/wiped-peers-found-a-second-cluster-after-a-full-stop.md) broke the documented set-up. The proof there was checked; it does not cover a backup target that survives |
| A slow pair saves its first scrape twice | [Holding it](bugs/first-scrape-of-a-slow-pair-is-saved-twice.md) lost the value of a one-shot sender |
| A pair's late stale marker stands | A record of gaps passed as a prototype, but needs a bound, an expiry and a checkpoint. It can be fixed |
| Restored OTLP streams beyond 65,536 shapes merge | Without the bound, a million shapes take 107 MB in each replica. It can be fixed at that cost. The proof for streams from before cluster version 5 was checked |
| A disproved low total does not end | Ending it resolved the true alert of a dead host for 90 s |
| A failing Alertmanager misses firings | Keeping them left the working one with 26 of 82 changes. A replay from `ALERTS` was not tried |
| The runtime configuration is old, or returns, where a node was absent | [Four attempts](bugs/runtime-config-depends-on-absent-nodes.md) each dropped a valid change or refused a valid token |
| OTLP processes with equal resources merge | [Comparing start times](bugs/processes-with-equal-resources-merge.md) refused a single sender whose start time moves |
| A second restore ends the wait for the senders of the first | [Keeping the wait](bugs/second-restore-ends-the-wait-for-senders.md) hid the second tenant's samples |
| A rule that fails for type labels has points under a matcher | [Further risks](bugs/failed-rule-has-points-under-a-matcher.md#type-and-unit-labels) changed no answer |
| Sparse series delay the page of their sum | [Three ways to keep a timeout](bugs/sparse-series-delay-the-page-of-their-sum.md) changed nothing, or gave false starts and ends |
| An outage resolves the alert of a sparse series | [Holding the ends](bugs/outage-resolves-the-alert-of-a-sparse-series.md) delayed those of current hosts by 75 s |
| A slow series starts an alert falsely | [A later timeout](bugs/slow-series-starts-and-ends-alerts.md#the-false-start) delayed the page for a host that lags and then dies by one interval |
| A restored cluster shows a waiting alert as firing | [Starting its rules at the first missing step](bugs/restore-lacks-the-steps-of-waiting-alerts.md) notified past firings again, and restarted each `for` |
| An import after a second tenant's restore loses recorded samples | [A start for that tenant](bugs/import-after-a-second-restore-loses-recorded-samples.md#attempts) left a backlog without points. A second attempt passed, and did not land for lack of an independent test |
| An outage of over a day resolves alerts | A bound of 30 days only moves it, and delays present pages |

No fix was built for: a slow majority that delays other tenants, the churn of series with two streams, limits that writes in flight exceed, a second pod without start times, gateways that forward in turns, copies of one data directory, and the rows about data of releases before bbeab1f. The open rows about an import between a restore and its senders have [two failed attempts](bugs/import-ends-the-wait-for-restored-senders.md#attempts-at-the-open-cases).

## Open, from reading the code

| Area | Trigger and effect |
|---|---|
| Alerts | The extension of a repeated firing is lost in a failover within its `group_wait`. A slow correction stays in its group while 8 others run in the background. An alert rule that is added after an import, before the watermark is current, starts with the tenant's first ones |
| Writes | In a cluster, series over a limit can be refused before the stale markers of the same request have reached another leader. A long backlog may exceed the limits on producers and OTLP ownerships as it does that on series. One in 4,096 unrelated streams of a replica counts as another pod |
| Watermark | Behind a proxy, any successful request of equal length ends the hold of a refused one. A broken node that only reports an overload holds the watermark without a bound |
| Recovery | No lost epochs are recorded if no coordinator commits them within 10 s |
| Notifications | After a tenant's Alertmanager URL changes, the old one may keep its alerts for 24 hours. Status 413 or 422 for every request may drop all alerts |
| Backups | A scheduled backup right after a forced removal can prune the last one with the lost samples, under `--backup-keep 1`. The state file of an import ignores changed `metric_relabel_configs` |
| Reads | `blocked_queries` is read without the lease. Text federation repeats `# TYPE` for a name with floats and histograms. Histograms that relabeling drops are reported as written samples |

## Seen, and not traced

- A reader of `ALERTS` ended during a true firing, once. Another paged 52 s late during an upgrade, once.
- A random rule's firing may have lacked its notification, once; the checker could have merged it, and missed none of 597 after its repair.
- An alert with invalid UTF-8 in a label had no `ALERTS` series. A recording rule that had failed for over 5 minutes wrote no stale markers. Each was seen once.
- With a wider `--max-lateness` and senders before the restore, `vector(time())` lacked 10 minutes of points, and late samples did not correct a restored group.
- Rules that were loaded 40 s after a restore left a gap of two points, once.
- An export of 3,000 series with 300,000 label names took 120 s. With 450,000 ownerships in one series, another tenant's writes took 2.7 s.
- `sum` over native histograms with bucket offsets near 2^31 gets 422.
- Two seconds after a replaced node was ready behind a link of 200 kB/s, the status still had two copies of some partitions: in 1 of 13 runs, on release 60c1749 and now. The node was ready at its usual time, so the status may only lag. Nothing was lost.
- The leads of version 8 about `vmctl` and a rolling restart beside late producers.

## Checks of records

A model's independent checker recorded 16 runs of release 60c1749, with over 120 faults, and seven of commit 7387636. They combine tenants, their tokens and limits, readers of `ALERTS`, deletions, imports, retention, backups, restores and a rolling upgrade from bbeab1f. Some have S3, wrong clocks, full disks and forced recoveries. No acknowledged sample was lost, and no answer was wrong.

On that commit it checks 101 of 331 listed promises, and 20 of those fail: the watermark becomes old under recurring faults, which refuses instant queries; `unless` pages for a lagging host, and a [slow series](bugs/slow-series-starts-and-ends-alerts.md) starts and ends alerts falsely; and the scripts of two known issues, the backlog over a series limit and the slow majority, still fail. In one run, the wipe of one node was followed by 80 s of refused instant queries, which was not traced beyond the old watermark.

A later checker adds random rules, which it compares with Prometheus's rules package. On commit 05dae07, whose product code is final, 137 promises held, 26 failed and 168 were not checked. Its five records under faults lost no acknowledged sample and had no wrong answer. Most failures are the known issues above, and the two of sparse series. Three are not traced:

| Failure | Repeated with its seed |
|---|---|
| For one delayed host, `count_over_time(load[2m]) < 2` and `time() - timestamp(load) > 65` started falsely, and two readers of pending `ALERTS` ended early: 6 violations beside 596 firings. It may be the false start of a slow series | Equal on 05dae07 and 7387636 |
| An alert rule over `(ALERTS{...} unless on (alertname, alertstate) ALERTS{...}) or ...` lacked 76 to 96 of about 100 expected `ALERTS` points. One of its inputs has a `query_offset` | On both |
| `histogram_sum` over a subquery of a recorded name with floats and histograms differed at the first step, in 2 of 69 points: 1.63 for 1.8 | On neither |

## Changed tests

Models that had not written them read the changes of existing tests.

| Test | Change | Verdict of the review |
|---|---|---|
| `checkHoldEnds` | Its first version is back. The seed that had failed showed a real refusal | Stricter after a fault, but not in every history |
| `TestRepetitionAfterARestoreIsNoNewDeletion` | 24 cases instead of 4 | Stricter |
| `TestRandomHistories` of alerts | None | Its bound on delays hid no other wait in 3,980 transitions, and is over 30 s looser than needed for 1,649 |
| The expected failure of a long overload | Its workload gains a timeout each minute, and the former one must pass | As strict, but it has no control of 15 minutes any more |
| `TestChurnOfMergedStreamsExceedsTheShareOfOwnerships` | Narrowed with its fix | It had lost its upper bound, which is back |
| Two tests of backups with a mock store | They allow for the new reads of chunks | As strict, and one is stricter |
| `TestHistoryOfAPair` | Its cases run in turn. On two cores they had waited until their samples were too late | As strict |
| The run of the backups' tests for a named tenant | A new pattern also skipped an older test | Weaker, and repaired |
| `TestChurnThroughSeveralSendersLeavesMemoryForWrites` | New, and then changed with the repair of its fix | Weaker than its first version: up to 2.6 shares instead of 2.0, which [lets heavy churn cause 503](bugs/churn-through-replicas-stops-all-writes.md) |

CI refused commit 7387636 for [a race in the product](bugs/node-forgets-the-epoch-that-it-waited-for.md). The search for other tests that fail by chance changed these, and no limit or seed:

| Test | Change | Verdict of the review |
|---|---|---|
| The race step of `.ci/run`, and two tests of large documents | Fewer clusters run at once | As strict |
| Clean stops, checkpoints, corruption reports of the store, the slow correction, the alerts page, the gate of the writes in flight | Each waits for the step that it had raced with | As strict. The page test had hidden [a bug](bugs/page-test-precedes-the-rules.md) |
| The changed password, and a partition's corruption report | The effect may come one step later | Marginally weaker |
| The congested leader | It clears the followers' old write durations | As strict for congestion; it no longer sees those block a handover |
| Two tests of backups | They follow the restore's printed call if the backup's watermark lags by over 5 minutes | They accept a backup that wrongly records such a watermark |
| The upgrade tests | They build the earlier releases at a low priority | As strict, but that [avoids an open bug](bugs/release-builds-starve-the-upgrade-tests.md) |
| The stale survivor, and the tests of `ingest` and `replica` | A repetition, and no fsync | Weaker, and both undone |

## Cost

[At full size](../docs/performance.md#against-release-bbeab1f), the fixes since release bbeab1f cost 8% of the cores at the median, 5.86 against 5.42, and the ranges overlap. Memory is equal. That was commit 9de9854. No profile was taken.

The later fixes were measured with 15,000 hosts, three local nodes, 50 s of warm-up and 45 measured seconds. The commits alternated three times. No answer was wrong, and no query missed.

| Median (range) | bbeab1f | 05dae07 |
|---|---|---|
| Cores | 1.36 (1.33 to 1.46) | 1.34 (1.32 to 1.59) |
| Anonymous bytes per series copy | 390 (360 to 391) | 371 (349 to 388) |
| Write p99, ms | 54 (53 to 54) | 53 (53 to 54) |
| Slowest repeated fleet query, ms | 9 (8 to 11) | 158 (11 to 174) |

Only the last row differs, in two runs and under 1% of those queries; that was not traced.

## Two cores

The README's test command took 69 minutes on two cores of a busy machine, at release 60c1749. Only `TestHistoryOfAPair` failed, and its package passes there since.
