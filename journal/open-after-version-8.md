# What the fixes of cluster version 8 left open, replaced and cost

This is the state at release 60c1749. [A later entry](open-after-version-9.md) has what is still open. It replaces the open lists of [version 7](open-after-version-7.md).

## Attempts that failed

| Bug | Attempt |
|---|---|
| A pending average waits for hosts that died with a node | Releasing it after 90 s [was undone](bugs/lost-node-completes-a-for.md): it paged for hosts that were only cut off |
| An OpenMetrics import and text writes spell `le` differently | Keeping it as written [was undone](bugs/type-comment-changes-series.md): it split imports from Prometheus 3 and from restored backups |
| A later backup conflicts with the points of an earlier one | [Two attempts](bugs/later-backup-conflicts-with-restored-points.md) were undone: one dropped points, and one kept disproved points under exit status 0 |
| `ALERTS` outlasts a pending deletion | Removing it at the deletion's end [was undone](bugs/alert-outlasts-a-deletion.md): it also removed later alerts of other series |
| A restored cluster applies the tenant header | Ignoring it [was undone](bugs/restore-turns-on-the-tenant-header.md); the restore names it instead |
| A target's first failed scrape is taken for another's | Refusing failures off the schedule [was narrowed](bugs/failed-scrape-of-a-refused-target-ends-another.md): a restarted Collector sends the same bytes |
| Retention changes unstored points; a checkpoint expires a whole block; deleted labels stay in the index; a full disk cannot expire | One attempt each was undone. Their entries have the reasons |
| Slow, unordered backlogs are refused; recurring faults age the watermark | Four attempts [each](bugs/sparse-producers-lose-their-backlog.md) [failed](bugs/irregular-producer-holds-the-watermark-for-good.md) |
| A pair whose replicas see different labels counts twice | No new attempt after [the third](bugs/label-change-gives-a-pair-two-series.md) |

No fix was tried for these losses and wrong answers: the damaged chunk of a backup, the watermark after a forced removal, wiped founders, the metadata of a stopped node, the extra first scrape of a pair, restored streams without a fingerprint, stale markers that are not retracted, the rows about data of releases before bbeab1f, and the [three refusals](watermark-limits.md) that had counted as limits of the watermark.

## The review of the limits

A model that had written none of them checked each limit of the guarantees against its proof. Those that remain are proved, or break no promise. These had no proof, and are now known issues: a failing Alertmanager, an outage of over a day, merged OTLP streams in a restore, wiped founders, the losses after 9 minutes of short faults or 20 minutes of overload, alerts that stand with the watermark, slow advances, and a pair's extra scrape. `panedb status` just after a crash is fixed.

The documents still promise less than the contract here, with no proof or test:

- The lateness window grows only as the watermark advances after `--max-lateness` is raised.
- `__match__` is reserved, the info about counters needs one metric name, and arm64 can differ in the last bits.
- Templates and the rules document have limits that Prometheus lacks.
- Tenants share each node's limits on series, memory, metadata and alerts. `--max-tenants` counts every tenant that has ever written.
- A password in `--alertmanager-url` is on every node's disk.

## Open, from reading the code

| Area | Trigger and effect |
|---|---|
| Writes | Beside a replica rule, a second pod without start times takes a series over once. Two gateways with one replica label that forward one stream in turns collide |
| Tenants | A node that is cut off while the cluster gets its first runtime configuration writes without that relabeling. While a member is down or has an invalid file, a token whose file was deleted stays valid. `blocked_queries` is read without the lease |
| Tenants | An edit on a node that is down counts from its restart, and so replaces a later change. After an upgrade from bbeab1f, new nodes can publish a configuration that was revoked before it |
| Memory | Churn of OTLP series with removed labels or pairs can take several times the share of their ownerships. Concurrent leaders can exceed a follower's `--max-active-series`, and writes in flight the limit on producers |

## Seen once, and not traced

- After the forced recovery of a paused survivor, some recorded names lacked 16 points. It is [traced and fixed](bugs/forced-recovery-keeps-a-boundary-without-its-points.md) since.
- `vmctl` imported 898 of 900 series in one run, and all in another.
- Beside producers that are 9 minutes late, a rolling restart aged the watermark to 44 s, against 37 s on release 518354f.

## Checks of records

A model's independent checker recorded seven runs of release 518354f, with 88 faults, tenants, readers of `ALERTS`, two rolling upgrades from bbeab1f and 75 restored backups. Another model repeated it on commit 1f6970b, with an upgrade from 518354f. No acknowledged sample was lost, and no answer was wrong. In every run with faults the watermark became too old, by up to 323 s. One reader of `ALERTS` [stopped](bugs/reader-in-a-catch-up-never-asks.md) in the first series.
The checker does not cover limits, tokens, retention, imports, S3, forced recovery, clocks, full disks, outages of over 80 s or the UI.

## Changed tests

Models that had not written them read the changes of existing tests. These are not as strict, or expect something else:

| Test | Change | Verdict of the review |
|---|---|---|
| `TestTargetThatBeginsWithAFailureSavesOnlyThat` | It accepts one foreign `up` of 0 | An expected failure, and stricter than in 518354f |
| Three tests of remote write 2.0 | Exemplars get 400 | As strict; the behavior has changed |
| `checkHoldEnds` in the watermark's simulations | Its reference age rises for 20 minutes instead of 100 s | Weaker than its first version, which had failed for one seed that nobody traced. Release 518354f had no such check |
| `TestNodesShareTheirAlertmanagersAndExternalLabelsWithoutRuleFiles` | It clears the released flags itself | It did not cover the timer, which has its own test since |
| `TestRandomHistories` of alerts | New. Its optional bound on delays was widened twice, for the known waits of 90 s | Looser than those waits need, but it [hid no other delay](alert-histories.md#the-review-of-that-bound) in 12 histories |
| `TestDeletionsRemoveExactlyWhatPrecededTheirFirstAttempt` | Tenants, cut-off calls and restores change its random histories | Stricter overall. It restores only into empty clusters |
| `TestRepetitionAfterARestoreIsNoNewDeletion` | New, and then narrowed with its fix | Weaker than its first version: it has no second run of the restore, and only calls with `immediate=true` |
| The simulations with checkpoints of earlier cluster versions | New. They skip ten tests of freshness, and one of refusals | Those cases are known issues of an upgrade |
| An earlier script for the alert of a series that begins in an outage | It waits 45 s, and fails on release 518354f too | It asks for more than the contract. With 120 s it holds |
| `TestSmallCheckpointOverTheSizeLimitExpiresAWholeBlock` | A deterministic workload | The same assertions |
| The scenarios of `test/faults` | One runs per core instead of two | As strict, with less contention |
| An earlier script that demands an end within 180 s for a silent series | Replaced by `TestAlertOfASilentHostEndsAfterTheLatenessWindowWithItsTrueTime` | It states the proved limit, with 3 minutes of tolerance |

## Two cores

The README's test command took 59 minutes on two cores, at commit b968828. Three fault scenarios could not load their history in three minutes, with four clusters and another package on those cores. One test [had passed by chance](bugs/concurrent-parses-refuse-panels.md). Both are changed, and the command has not been repeated.

## Cost

The main job ran on Kubernetes with 15,000 hosts, three local nodes, 50 s of warm-up and 45 measured seconds. Release bbeab1f and commit d55d735 alternated three times. No answer was wrong, and no query missed.

| Median (range) | bbeab1f | d55d735 |
|---|---|---|
| Cores | 1.49 (1.42 to 1.49) | 1.55 (1.45 to 1.67) |
| Anonymous bytes per series copy | 372 (370 to 388) | 386 (376 to 402) |
| Write p99, ms | 53 (53 to 54) | 54 (53 to 55) |
| History, thousands of samples per server CPU-second | 659 (656 to 697) | 658 (600 to 729) |

The ranges overlap. In the worst run of the new code, the host withheld 71 CPU-seconds, against at most 5 in the others. The run has no tenants, deletions, OTLP or lagging hosts, which most of these fixes concern; their own entries name costs that were not measured.
