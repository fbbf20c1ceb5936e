# What the fixes of cluster version 7 left open, replaced and cost

This is the state at release 518354f. [A later entry](open-after-version-8.md) has what is still open.

## Attempts that failed

| Bug | Attempt |
|---|---|
| A pair whose replicas see different labels counts twice | Mimir's election was [built with three keys, and removed](bugs/label-change-gives-a-pair-two-series.md). Each loses saved samples in ordinary use |
| Averages and ratios start while 2% of their series lag | Waiting for every series [was undone](bugs/one-lagging-host-pages-a-low-count.md) for starts without bounds. In a fleet of 1,000 hosts it delayed pages by 617 s, and let inhibited alerts page |
| Five functions extend a hold of the watermark | [Four replacements were rejected](late-series.md). Only the hold of late series was replaced |
| Overload by repeated panels | New queries are [refused after a minute](bugs/lasting-overload-of-repeated-panels.md). The panels' shared scans still run as reserved work, beside writes and rules |
| Writes starve in a cold start at full size | [Three runs of each release](catch-up-at-full-size.md) found no commit |

## Found last

A model's independent tests showed these on real nodes. No fix was tried, and none has a test yet.

| Trigger and effect | Release 4df59eb | Cause |
|---|---|---|
| Hosts have the label `host`, and one of two collectors as `instance`. One host behind each is 200 s late, and `max(load) > 5` pages after 200 s | 1 s | `ReadCertainRows` calls `tryOtherLabels` only for exactly one incomplete instance |
| One host of 101 is 200 s late, and delays `sum_over_time(count(filter)[10m:15s]) > t` as long | Prompt | `boundWindow` needs all possible points, and still counts as a bound |
| A gateway has four series with delays of 43 to 87 s. After one restart the watermark still stood at 348 s, in one run. In the simulator it stands for good, in 2 of 2,500 histories | It stood for 249 s; 1 of 2,500 | The gateway keeps a gap open without any fault |
| One core serves 400 hosts and 3,000 panels with `--summary-memory 1MiB`. In three noisy runs, 378 to 1,499 of 32,000 queries missed | 55 to 629 | Not isolated. The refusal of overloads changed little in one run; the accounting of computed labels (cd3b693) is a candidate |
| An import has a recorded name that reads another imported one, and its unstored steps get 40 points for 20 | The same | `Uploader.UploadDeferred` sends all recorded names in one round |

## Open, from reading the code

| Area | Trigger and effect |
|---|---|
| Deletion | A step that is evaluated just before a deletion, and `keep_firing_for`, can keep a deleted label in `ALERTS` |
| Deletion | A 503 from the commit that reports a result can make the repetition a new deletion. In a cluster that 7a90b46 founded, a call with a tenant and no quorum fails before its time is kept |
| Deletion | Concurrent deletions raise the last ID above the epoch number, and partitions ignore a lower ID |
| Retention | Unstored points lose their oldest inputs if a rule's window exceeds the retention, or the size limit has shortened it |
| Restore | A backup of bbeab1f or earlier does not state its senders, so its restore can pass a held watermark by half a lateness window |
| Restore | A group that a tenant gets between a replacement cluster's start and its restore evaluates the backlog without the backup |
| Restore | A backup of a cluster that was founded at version 7, restored into an upgraded one before its switch of merged deltas, can double those that both have |
| Import | A write that has any output of the cluster's rules does not count as whole, so its other short series can merge |
| Writes | Rule markers of another cluster that were stored before version 6 are read as the cluster's own |
| Writes | A node that stops while partition 0 is unavailable loses the metadata that it has kept since, until it is sent again. A tenant with over 8 MiB evicts its own oldest entries |
| Writes | In a pair of Collectors, a target with `target_info` that fails for only one replica has `up` of both 0 and 1. A takeover of `independent` deltas saves at most 17 held ones of one millisecond |
| Writes | A partition whose deltas reach 512 MiB [refuses the writes that the watermark awaits](write-limits.md) |
| Tenants | A node that is cut off while the cluster gets its first runtime configuration writes without that relabeling. While a member is down, a token whose file was deleted stays valid. `blocked_queries` is read without the lease |
| Tenants | An edit on a node that is down counts from its restart, and so replaces a later change. After an upgrade from bbeab1f, new nodes can publish a configuration that was revoked before it |
| Tenants | The prices of `explain` depend on other tenants' imports, deletions and oldest sample |
| Alerts | If many hosts' series share one `instance`, and one ends without a stale marker, a bounded start can wait for 90 s |
| Alerts | `listIncompleteGroups` returns no group above its limit, which may make every row certain |
| Alerts | A source of `--external-label` that restarts without the flag may restart all firing alerts twice |
| Watermark | Slow uploads that together exceed `--write-memory` abort each other, and count as an overload. A request that times out in steps of under 1 s has no protection, even in an overload |

## Seen once or in a simulation, and not traced

- Recurring faults stopped the watermark for 3 minutes in one of three histories, and made it 1.5 to 2 minutes old in two of three others, on release 4df59eb.
- No simulation restarts a node at cluster version 6, as an upgrade does. With that, 10 tests of the watermark fail, 2 of them by a refusal. Histories with one fault still refuse less than on 4df59eb: 19 against 60 of 1,500.
- An 11-minute-old resend of two deltas of one millisecond that 7a90b46 had saved got `sample-conflict`, in `TestOTLPPointsCountOnceThroughARollingUpgrade` with `-label-switch-delay 11m`. Nothing was lost.
- A sum of merged exponential histograms can exceed the limit on buckets. A pair's 90,000 merged deltas of one series took 7 s.
- A move of a rule group sent an end and a start 34 ms apart, in 3 of 36 moves.
- In a simulation, one shape of producer (all series about 560 s late, every 120 s) keeps the watermark 34 s old for good after one short fault. Release 4df59eb does not.
- A remote read with only `{__replica__="a"}` returns every series without that label.

## Changed tests

Five models that had not written them read the changes of existing tests. These are not as strict, or expect something else:

| Test | Change | Verdict of the review |
|---|---|---|
| `TestRestartedProcessContinuesASeriesWithRemovedLabels` | A replaced stream may return | Intended; `TestStreamsWhoseStartsMoveDoNotAlternate` has the guarded case |
| `TestLateFiringsPageAndInhibit` | `group_wait` of 20 s instead of 5 s | Supported: it had asserted a missed page. A second case with 5 s would be better |
| A case of `inhibition_test.go` | Its inhibitor moved from 15 to 30 s | It hid a missed page. The case is back, and the bug is fixed |
| `fleets.txt`, `certainty_test.go`, `TestShortSeriesOfASecondServerAreNotImportedIntoThoseOfTheFirst` | New tests lost cases when their fixes were narrowed | The contract does not support that; those cases are known issues |
| The recovery drill | It ignored the first cluster's pages | Restored |
| `TestLargeScrapeOfTheCollectorIsRefused` | Its successor runs in one process | Stricter comparison, but no real node of 512 MiB |
| `TestRawReadsStateWhatAQueryStates`, `TestIdentitiesOfExpiredDeltasHaveABound` | Changed before release 4df59eb | Weaker; both are known issues |
| `TestRateOfAHistoryLoadHoldsNoOtherTenantsWatermark` | Four requests instead of twelve, before that release | Narrower input, supported |
| `TestRollingUpgradeLosesAndRepeatsNoPage` | Replays must be in order, and are counted | Stricter. It does not require the end of the last replay |
| The check of notifications by their true times | Changed before bbeab1f | Acceptable. It has no lower bound on the posted duration of a late firing |

One review also checked the proof that [a second failure before a returned node votes](limits-of-replication.md) must stop a group of three. It is correct, given the promise that one old disk loses nothing.
Another found that three earlier scripts ask for more than the promises: an end within 180 s for a silent series, no start after a silence of 150 s, and `ALERTS` for a producer that is 6 minutes late.

## Cost

The main job ran on Kubernetes with 15,000 hosts, three local nodes, 50 s of warm-up and 45 measured seconds. Release bbeab1f and commit 0072227 alternated three times. No answer was wrong, and no query missed.

| Median (range) | bbeab1f | 0072227 |
|---|---|---|
| Cores | 1.41 (1.40 to 1.50) | 1.45 (1.40 to 1.55) |
| Anonymous bytes per series copy | 399 (379 to 400) | 405 (397 to 407) |
| Write p99, ms | 53 (53 to 53) | 54 (53 to 55) |
| History, thousands of samples per server CPU-second | 617 (577 to 701) | 668 (645 to 681) |

The ranges overlap. The run has no tenants, deletions, OTLP or lagging hosts, which most of these fixes concern; their own entries name costs that were not measured.
