# The independent fault check

The checker was written by a model that wrote none of the product, from the stated promises and docs/.

## Problem

An answer is right if it equals a recomputation over *some* sample set that the promises allow. Under faults many writes have an unknown outcome, so the allowed sets are exponentially many. `loadgen` skips the points that uncertain samples can affect, and those are the points that faults put at risk.

## Options

| Option | Verdict |
|---|---|
| Read the raw samples with a second query | Not built. It may get another epoch, and it bypasses maintained summaries |
| Distinct powers of two | Not built. A sample counted twice looks like its neighbour, and there is no room for a conflicting value |
| One octal digit per sample, 1 or 3 | Chosen. 15 samples fit in 45 bits. Double counts give 2 or 6, both variants give 4 |

Rates, extrema and joins cannot be decoded. So each query is `witness or expression`: the witness gives the set, and Prometheus's engine recomputes the expression over it. This also tests that all subexpressions see one set. Sums of rates are redone with 2,200-bit floats, so the comparison needs no tolerance.

The checker is one pass over the record, and runs during the test. Per sample it keeps only the last epoch without it and the first with it.

## Findings

**A restarted replica could wait for ever.** Seeds 11 and 13 both stopped on it, after 33 and 18 faults. A flipped bit in the log took a replica back to the membership of its checkpoint, whose other two voters had since been replaced. Under I1 it waited for their reports and dropped the heartbeats of the real leader, who had no reason to probe it. An old backup does the same. No data was lost, but the node never became ready, and its error advised a forced removal. A silent replica now probes a leader that it does not know. `TestOldDiskWhosePeersAreAllGoneCatchesUp` fails without that.

Reading the code showed that nothing scanned block files ([since added](damage-and-panics.md)). A pass takes longer to start than a fault, so the runner flips bits on one node per run.

## Three liveness bugs in the one-hour runs

Four of twelve one-hour runs of 9c6d0e8 stopped on a liveness violation. All were bugs of the product; the runner is unchanged. Each fix has a test.

**A forced removal was refused for ever (seeds 115 and 116).** It looked like a hang, because the runner printed only the timeout of its last attempt and the node logged nothing. The command was judged against the receiving node's catalog. A node outside the metadata group restarts with the catalog of its identity file, which is not saved when a partition moves, and with no coordinator nothing updates it. That catalog placed partitions on a node removed earlier. Two of three local runs of the old build, with 18 membership faults each, stopped the same way; a dry run then gave "partition 14 also needs node 1012, which is unreachable" on one node and succeeded on the other two. The command now fetches the newest catalog of any reachable node, takes each group's voters from its replicas, and logs a refusal. Saving the identity file at every move was rejected: the catalog also lags behind Raft. `TestForcedRemovalIgnoresAnOutdatedCatalog` fails without the fix.

**A move and I1 waited for each other (seed 119).** All nodes were killed 170 ms after partition 7 had added a learner, and one voter was then removed by force. The partition kept that voter and the learner to the end. The disks were gone, so the rest is inferred from the logs and the code: the learner did not yet know that it was a member, so the command skipped it, and it then waited under I1 for the lost voter. The leader kept that voter because the move's target included it, and the planner did not change a moving group. A wipe during a move, with a restart of the destination, does the same. The planner now drops a lost or long-unreachable voter from a move in progress (`TestDeadVoterIsDroppedFromAMoveInProgress`). The simulators missed it because neither has both the planner and I1.

**A promotion overtook the removal of a dead voter (seed 124).** A wiped node rejoined and was promoted 380 ms after its kill, while its old ID still counted as active (600 ms). That made four voters with a quorum of three, one of them dead. The new node was killed too, and after its restart waited for its old ID under I1. A promotion now waits until each leaving voter has answered since the last change, or has been removed. `TestReplacementOfAWipedVoterMayRestartAfterItsPromotion` fails without that. The replication simulator had hidden it: its operator forces a recovery whenever a replica waits for a lost voter.

After the fixes, 3,000 seeds of the replication simulator and 2,000 of the coordinator's pass. So do the three local runs (`--seed` 1 to 3, 4 or 5 nodes, `--shards 4`, three times `replace,force-remove,kill-during-install,membership,force-remove,kill-during-install`). One-hour runs of 3bc5fac with these four seeds, and with seed 114, then had no violation.

## Recorded points lost after a restart

Seed 222 on bcb1685, five nodes: after two `kill-all` faults, 68 answers lacked the same two steps of the recording rule. One node had logged "Loaded the cluster's rules" 0.6 s after its restart.

The node was outside the metadata group, so it started with the catalog of its identity file, which had no rule set. Before it decides whether to publish its files, a node waited for a new epoch, on the assumption that documents arrive with epochs. They do not: a node's first directive only announces the catalog, which is pulled 50 ms later. So it published the rules again, as new ones, and the points that were not yet stored and over 10 minutes old had no definition any more. With other files it would have undone a reload. By the code, 3bc5fac has the same race. It probably became likelier when the one-round-trip epoch read began to deliver epochs before any directive.

Reading that code showed two more effects of stale documents, which no run had met: a query could treat a recorded name as raw series, and the recorder could use an old definition. So the fix is in the coordinator: a process returns no epoch until its documents have been current once, and a query is compiled again if the rules changed while it read the epoch. Making every read wait for the documents was rejected, because plans change often and large clusters pull them through a tree. A reload therefore still reaches the other nodes up to a round later. `TestRestartedNodeReturnsNoEpochBeforeItHasTheDocuments` and `TestQueryUsesTheRulesThatArriveWithItsEpoch` cover it.

## Gaps that a second list of the promises found

| Gap | Now |
|---|---|
| Every query was `witness or expression` at a 15 s step, so none had the plan of a dashboard's query | Bare expressions at five steps. The checker already knew, per sample, the last epoch without it and the first with it. That gives the set of most windows with no witness; steps with an unknown sample are skipped |
| "The same bytes on any node" was checked only as equal values | Bare queries go to two nodes, and `data` is hashed per query and epoch. Rows must be sorted |
| One write format, floats only | Four formats, unsorted and empty labels, native histograms in one service |
| No 5-minute rate, host query, subquery, offset, mean or quantile | Added, with the 1% bound of pooled quantiles |
| The series API, the quantile header, the notices, alert timers | Added |

Stale markers and NaN payloads remain unchecked under faults: a sum cannot show them.

**Review of the rewritten `TestDelayedHostNeverGivesInventedPoint`: stricter.** The old loop asserted nothing unless the step was covered within 5 s. The new one always reaches the same assertions, on the first answer that covers the step.

## Mistakes in the test

- **Colliding digits.** The first layout rotated the hosts' digits by slot. Hosts with different phases have different slots in one window, so a correct build showed 227 double counts. The order is now fixed per group, and a hash picks 1 or 3 instead.
- **A slow proxy.** Recoveries of 41 and 70 s looked like a product bug. The proxy read `/proc/net/tcp` for each connection to find the dialing node. With 42,000 sockets on the machine and a load of 250, that competed with the 2 s connect timeout. It now asks `sock_diag` for one socket.
- **A fault outside the automatic recovery.** Seed 12 wiped a node and restarted another before the repair, and the cluster stopped. That is the documented price of I1. The runner now runs the documented `node remove --force` there, and still requires that nothing is lost. A second review found the change as strict: the checker and its limits are the same, and the command is the one that the status names.
- **The command went to the wrong node.** Two runs then timed out, because the runner sent that command to the wiped node, which cannot join until it has run. Given by hand to a survivor, it recovered the cluster with nothing lost. The runner now picks a node that has joined.
- **A torn log on a node without one.** Seed 301 on 125e5e3 stopped after 11 minutes with "has no log segment". The node had been added 47 s before, and no log shows it as a learner: a new coordinator now waits before it balances, and three faults in a row had replaced the coordinator. The fault now picks a member that holds replicas, and still fails if that one has no log.
- **Two simulated nodes at one address.** Seed 4584 of the coordinator's simulator, the only one of 10,000 on e91f44f, ended with a running node marked as lost. Two joins with no event between them had derived the same address from the event counter, and the catalog rightly replaced the first. Each join now advances the counter. No check and no random draw changed, and all 10,000 seeds then passed.

A second model reviewed the last two changes and found them as strict: no check, limit or random draw changed, and a failed status call still fails the run. Seed 301 then ran for 48 minutes on cbceb99 with no violation.

Shorter runs during the work on speed had no violation either: two of 18 minutes on db58689, two of 15 on 9b8df9b (one with `--shards 40` and 8 MiB of summary memory), and one of 12 on bcb1685 built with `-race`, which reported no data race. Single recoveries of 20 to 39 s, against a median of 1 s, were not traced; 3bc5fac has some of 20 s too.

## Broken builds

Each is one file replaced through `go build -overlay`. Counts are answers or replies in violation, in one run of about a minute of faults.

| Build | Violations |
|---|---|
| No fsync | 7 lost-sample, 30 monotonic, 6 one-set-per-epoch, 1 write-outcome |
| No deduplication | 33 counted-once, 306 write-outcome, 6 unsaved-sample |
| Cached epoch | 102 monotonic |
| No I1 | 1,670 lost-sample, 1,584 one-set-per-epoch, 720 unsaved-sample, 52 monotonic, 2 write-outcome, no convergence |
| Delta applied twice | 99 counted-once |

They were off by default: they test the checker, and their text edits would break with unrelated changes to five product files. With the wider checker, all five were still caught. CI ran 29 small histories against the rules instead.

## Review of two changes to the coordinator's simulator

**Seed 1954, nodes stay down for the whole outage: sound.** I ran the seed on the old model and printed the state each minute. All 10 groups could take writes for all 20 minutes, while the model held the producers silent. The promise requires the watermark to move then, so the refusal was right.

**Seed 3040, a slow clock among two is corrected: too broad, and replaced.** The seed shows a real limit, of freshness and not of safety. But the change corrected every such clock, so it also disabled the check for seed 233: with that fix removed from the product, 400 seeds and the unit tests passed. The simulator now corrects only a clock that is not behind the watermark. With the fix removed, seed 233 fails again. Letting the producers break the tie was considered and not built: a fleet that is slightly fast could then select a clock that is an hour fast, and a watermark in the future is permanent. docs/guarantees.md states the limit.

## Review of the changes to the replication simulator

**Two old disks are excluded: accepted, as a stated limit.** Without the exclusion, 3 of 5,000 new seeds (from 500001) fail a safety check. In all three traces the fork is an old membership of two voters. In the two that show both restores, its disks came from that period, and the first had not learned the newer membership when the second returned. With three voters, the third reports it. No local rule can tell two such disks from a current group. The exclusion is narrow: it ends once the first disk has learned the membership. `/-/ready` did not show that state, and [now does](replication-recovery.md#two-old-disks-again).

**The operator forces every survivor: sound.** `ForceRemoveNodes` does the same.

**The operator acts when a power loss erased a removal: sound.** That is a lost node plus a restart, for which the command is the documented remedy.

**The stricter operator: sound, but it does not cover the hang that motivated it.** With that fix removed, 2,000 seeds still pass. Only the regression test guards it.

With the shipped schedule, 10,000 new seeds (from 500001) pass. So do seeds 1 to 10,000 of the coordinator's simulator with its stricter clock rule.

## Senders and notifications

**Problem.** da79500 passed hours of random faults, and still lost vmagent's samples and sent false alerts. The checker's writer retried every 250 ms, no outage exceeded 42 s, and nothing received the notifications. A second model, which wrote none of the product, listed the promises again and extended it.

| Option | Verdict |
|---|---|
| Check the alerts of the witnessed series | Not built. A sixth of their scrapes are minutes late on purpose, so no one outcome is right |
| Run real Prometheus, vmagent and Alertmanager | Left to `test/senders`. Their timestamps are not known in advance, and they cannot be delayed on a schedule |
| A second set of series, whose senders model those programs | Chosen. No sample may be refused, so the final samples determine every start and end of an alert, to the step |

Levels change every 20 to 45 s, so one step that lacks one scrape often moves a transition. Alerts that only stay firing would have found none of the wrong notifications below.

### Findings in the product

| Build | Violation | Cause | Fixed in |
|---|---|---|---|
| 34d1066 | 11 false and 4 missed transitions, with no fault | A deferred step of a rule that reads `ALERTS` did not see the deferred step of the rule before it | 86e7562 |
| ca86d72 | Transitions of delayed hosts had the time of a later step | Deferred steps were lost in a restart or failover | e5023ac |
| 024e0a5 | A rule that had waited for minutes was `ok` for 10 s | The wait's timer restarted with the evaluator | 7a974c8 |
| 172439c | A killed node's own alert fired for an hour | It had the validity of a rule's alert, and no saved state | ea9f41a |
| 34d1066 | A gap of 65 s in a pair's series | In a backlog, the elected sender passed its own gap first, and the standby's samples were then dropped | 4d8e3ae |
| e6315b7 | The watermark stalled for 3 minutes after an outage of one | Hosts that had ended within the loaded history counted as senders with a backlog. The first fix, 6f3955b, was a wrong guess | 2cbb0f3 |
| Before d2a2451 | Two lists of series for one request and epoch | The range moved with the node's clock | 77b0a27 |
| 41948f4 | An alert ended one step late, in one run of about 20 | A node that was cut one way made scrapes arrive in bursts, which the tracker learned as their period | 9e5727a |
| 3ee33a9 | One step of a maintained sum was doubled after `kill-all` | [A recomputation across a gap](tiles.md#a-pane-counted-twice) left cells that a later load added to | ba2037e |

The doubled step appeared in one CI run, and in none of the dozens of other runs with witnesses. So passing runs are weak evidence for its fix; the unit test is the evidence.

**The watermark after a long outage.** With the witnessed series, whose scrapes keep arriving minutes late, it was current about 185 to 190 s after outages of 11 to 20 minutes. The limit is 180 s, and was not raised. All five such runs from d33f398 on failed on that alone, one of them without the delayed sender. The fleet alone takes about 102 s. One late scrape inside a gap restarts the 95 s timeout of the part before it. Keeping the gap's old time was rejected: the same field shows that a shuffled backlog is still arriving, so samples could be refused. The [fix](backlogs.md#late-scrapes-after-an-outage) has a second time per scrape in the tracker's checkpoint.

### Mistakes in the test

- **One sender protected another.** With all senders, da79500 lost nothing in 12 minutes of outage, probably because its hold for the returning sender also covered vmagent's backoff. Alone, the parallel sender lost its oldest blocks. The returning sender lost samples after 9 minutes, and none after 9 minutes 20 s. Hence `--senders`.
- **A sum over the delayed sender** missed two transitions. With no fault, A2 promises a wait for most producers, not all. That sender now has a rule over one host, which must be exact; the others keep both.
- **An instant `topk` is ordered by rank**, and keeps a recorded name. The checker expected label order and no name.
- **A node's own alert was flagged while the workload's failing rule failed.** It is now allowed only if it names that rule, arrives within the failure or a minute after, and is valid for at most 3 minutes. Another model reviewed that change.
- **The stopped sender looped over empty slots**, so no run ended.
- **A build that never applies deferred steps passed** under `cut-link`: after a fault, rules wait for every producer and defer nothing. The fault `none` now covers that path.

### Broken builds

They now run in CI. Each repeats its faults six times and stops at the first violation of the expected rule, so a missed moment costs time and not a failure. The seven new ones, with the time of one run on a shared 32-core machine, build included:

| Build | Caught by | After |
|---|---|---|
| Maintained operators ignore corrections | `recomputation` | 29 s |
| No relay around a cut link | `availability` | 35 s |
| Cells of tile files are doubled | `counted-once` | 67 s |
| Both senders of a pair are saved | `replica-pair` | 112 s |
| A wait is not reported | `rule-health` | 169 s |
| Rules never wait | `false-notification` | 183 s |
| Deferred steps are never applied | `false-notification` | 183 s |

The first and third also show that maintained operators and tile files answer the checker's queries. The third first
skipped the checksum instead. That was caught in 92 s once, and not within 9 minutes in another run: a random bit must hit a value that
a later query reads. A test in `internal/summary` flips a bit in every file.

**Review of 7d105bd, in `test/senders`: as strict.** It checks the user's rules as before. The node's own alert may begin only during the recovery, must begin after a long outage, and must resolve.

**Review of `TestUnreachableNodeIsReplacedAfterTheTimeout` in 6174c59: accepted.** The expected value is the same. Its timeout grows by the minute in which balancing is limited.

**Review of `TestBacklogsOfAPairFillEachOthersGapsInAnyOrder` in f5b071f: weaker.** The longest gap was three intervals plus 6 s. It now follows the election's own learned interval, so a wrong interval widens the limit that should catch it. The checker's fixed 30 s covers only ordered backlogs at 5 s.
