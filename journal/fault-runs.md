# Runs of the fault checker

[The checker](fault-checker.md) has the design and the findings.

## Tenants, backups and an upgrade together

`faultcheck run --combined` gives each tenant its own workload, record and checker, so every rule applies to it as to a private
cluster. Four cores ran up to four clusters at a time, on a 32-core machine at load averages of 45 to 200.

| Seed | Nodes, and release upgraded from | Faults | Result |
|---|---|---|---|
| 4001 | 6 in zones, 0.4.0 | 3 | Only mistakes of the new workload and checker, below |
| 4002 | 6 in zones, 0.4.0 | 14 | No violation. 159,775 samples, 58,339 answers, 4 restores, 1,293 tiles read from disk on one node |
| 4003 | The same, with placement changes | 9 | No violation. 110,436 samples, 38,869 answers, 4 restores |
| 4004 | 3, 0.4.0 | 7 | The watermark stayed 5 minutes old, below. No violation with the corrected bursts |
| 4005 | 6 in zones, 0.7.0 | 4 | Two violations of `backup`, below |
| 3401, `--zones` alone | 9, for an hour | 84 | Interruptions: median 3.2 s, longest 10.2 s, [which is a violation](one-way-loss.md). No other |
| 3402, `--zones` alone | 9, for 6 minutes | 9 | [Two interruptions over 10 s](bugs/partial-zone-fault-under-cpu-shortage.md) |

Four broken builds fail the new checks: shared plans, another tenant's labels, another request's reply, and an old checkpoint.

Mistakes of the checker:

- Tenants first loaded 14 minutes of history, with late scrapes, just after a restart. That is a backlog, and held the watermark for over 150 s. They now load one minute.
- The parser of refusals misread a reply to OTLP with two reasons.
- Bursts had scrapes that were always 12 minutes old. After an outage those were accepted, as a backlog at the clock's rate, and the watermark waited until they reached the tenant's first sample. They are now measured from the watermark.
- A backup had a pair's sample that the source later replaced by the other replica's delayed ones. A restored sample of a pair now only has to have been sent.

Also tried, with no finding: 16,000 generated queries with experimental functions against Prometheus's engine; OTLP deltas under six
relabelings, with resends; and the series whose hash changed, written on each node during upgrades from 0.4.0 and 0.6.0.

## With prefetches and slow nodes

One shared 32-core virtual machine, at load averages of about 15 to 350. Every run had a new seed, except that the
comparisons with b936e8a reused two. No run had a violation.

| Build | Runs | Faults | Witnessed samples acknowledged | Answers |
|---|---|---|---|---|
| 818ad09 to a1dc38b | 15 | 268 | 3,295,463 | 276,496 |
| 747da09 | 8 | 152 | 1,899,433 | 178,374 |

| Run on 747da09 | Seed | Healthy after at most, s |
|---|---|---|
| Outage of 12 minutes, with witnesses and `maintain-all` | 9601 | 156.5, of a limit of 180 (123 on 818ad09) |
| Outage of 15 minutes, `parallel` alone | 9602 | 89 |
| Two of five disks full for 11 minutes | 9603 | 1.4 |
| 15 minutes of random faults and placement changes | 9604 | 6 |
| The same on five nodes, after a rolling upgrade to the next cluster version | 9605 | 22 |
| The same on three with `maintain-all` | 9606 | 6 |
| The same with placement changes, 8 MiB of summary memory and a memory limit of 1 GiB | 9607 | 5 |
| 7 minutes, built with `-race`: no data race | 9608 | 5 |

A cut link or a stopped node interrupted a running node for at most 3.8 s. The checker failed on all thirteen broken builds.

**The checker had missed prefetching.** Its dashboards paused for 4 s between refreshes, which is no constant period: one
node had made no prefetch after a minute. With periodic readers, three nodes made 1,267 in about that time. In runs with the
new fault `throttle`, each node restarted 1 to 6 queries. A rename had also left one broken build without its edit, which a fast test now notices.

**Old data opens whole.** Clusters of da79500 and of b936e8a each took 19 hours of samples and were killed. 747da09
returned all 171,000 bit for bit on every node, and all 359,400 after 21 more hours and another kill. The 2.6 million
samples of a Kubernetes fleet had the same hash before and after a graceful upgrade from each.

**A short outage can hold the watermark for 100 s.** At least 5 of 49 outages of one minute did, and instant queries were
refused for up to a minute. Wrong guess: late scrapes. Replaying three records through the tracker showed, each time, the producer
without `instance`. Its series move between partitions, and it had just returned to one after nearly 10 minutes. That gap
cannot be told from a backlog. b936e8a showed no hold in 6 outages, which is too few to compare.

## With senders and notifications

Local runs are on one shared 32-core virtual machine, at load averages of about 30 to 85. Each cell is one run.

| Faults, with `--fleet-only` | da79500 | 3ee33a9 | 2c1a4c9 |
|---|---|---|---|
| Outage of 12 minutes, `parallel` alone | 7 `sender-loss`, 46 false and 36 missed notifications | Passed | Passed |
| Outage of 9 minutes, `returning` alone | 3 `sender-loss`, 19 false and 183 missed | Passed | Passed |
| Cut links, outage of 12 minutes | 705 false and 592 missed, 71 `rule-health`, 11 `availability`, pair not merged | Passed | Passed |
| Cut links, outage of 75 s, `dead-and-restart` | 341 false and 211 missed, 16 `rule-health`, 9 `availability`, pair not merged, no recovery | Passed | Passed |
| Outage of 20 minutes | Not run | Passed | Passed |
| Two of five disks full for 11 minutes | Not run | Passed | Not run |
| 1,440 hosts, four faults and an outage of 3 minutes | Not run | Passed | Passed |

The da79500 runs used earlier forms of the fleet's rules. After outages of 11 minutes or more, the cluster was healthy in 100 to 103 s. A cut link or a stopped node interrupted a running node for at most 3.1 s.

| Other runs | Build | Result |
|---|---|---|
| 9 of random faults, one with 8 MiB of summary memory: 133 faults | 3ee33a9 | Passed |
| A rolling upgrade of five nodes to a build with the next cluster version | 3ee33a9 | Passed |
| `go test ./test/faults` | 3ee33a9 | **`counted-once`**, fixed in ba2037e |
| Outages of 12 and 11 minutes, with witnesses | 3ee33a9, 2c1a4c9 | **`liveness`**, [fixed later](backlogs.md#late-scrapes-after-an-outage) |
| 8 of random faults: 98 faults | 2c1a4c9 | Passed |
| 18 random faults, built with `-race` | 9e5727a | Passed, no data race |
| 10 runs of 61 faults, 8 of them with `maintain-all` and `kill-all` | ba2037e | Passed |

On separate machines, three nodes ran in three zones 20 ms apart. The faults were a cut zone, power loss of one node and twice of all, a pause, a one-way cut and a wiped disk.

| Build | Violations | Samples acknowledged | Answers | Alert transitions |
|---|---|---|---|---|
| 4148b2d | 0 | 3,278,167 | 21,068 | 887 |
| 3ee33a9 | 0 | 3,363,801 | 20,853 | 918 |
| ba2037e | 0 | 3,253,356 | 19,536 | 849 |

`go test ./test/faults` took 315 s, and 379 s on two cores. Eleven broken builds took 186 s, and all twelve 400 s on two cores.

## Up to da79500

### Separate machines

Both runs used `faultcheck drive --shards 100` and 24 partitions. Power loss dropped unsynced writes.
Both are of commits before `3bc5fac`. The later code, which changes the epoch read and the writing of
blocks among much else, has not been checked on separate machines or under real power loss.

- **Zones**, 9 minutes: six nodes of 2 cores in three zones, 20 ms apart. Power loss of one node, of
  one zone and three times of all nodes; a zone cut off for 60 s and for 50 s; a one-way cut, a cut
  between all zones and a paused zone, 35 s each; and the coordinator's disk wiped.
- **Rules and flips**, 7 minutes, commit `eb1855c`: three nodes of 8 cores, with rules running and the
  placement changing every 5 to 40 s. Power loss of each node and of all; one node cut off, one cut
  one way, all cut apart; one paused, one rolled back and one wiped.

| Run | Violations | Samples acknowledged | Late | Refused as too late | Refused as conflicts | Answers checked | Epochs |
|---|---|---|---|---|---|---|---|
| Zones | 0 | 3,212,400 | 222,000 | 47,400 | 114,200 | 6,482 | 553 |
| Rules and flips | 0 | 2,928,800 | 148,400 | 31,800 | 91,000 | 6,387 | 534 |

### Random faults

`faultcheck run --tmpfs --shards 10`, with three to five nodes on one shared 32-core AMD EPYC virtual
machine. The last row is the code of that release.

| Commit | Runs | Faults | Samples acknowledged | Answers checked | Violations |
|---|---|---|---|---|---|
| `3bc5fac`, with the checker of that commit | 5 of one hour | 1,415 | 5,211,060 | 201,272 | 0 |
| `125e5e3` | 4 of one hour | 1,206 | 4,165,139 | 220,757 | 0 |
| `cbceb99` | 1 of 48 minutes | 223 | 868,768 | 37,950 | 0 |
| `e91f44f` | 2 of 25 minutes | 232 | 1,130,061 | 49,026 | 0 |

The cluster was healthy about 1 s after a fault ended, and at most 39 s after. Two other runs failed, and
the [journal](fault-checker.md) has both: one of `bcb1685` lost points of a recording rule,
which `125e5e3` fixes, and a fifth of `125e5e3` stopped on a mistake of the runner.

Both simulators pass seeds 1 to 10,000 on that release. A cluster of `3bc5fac` that was killed and
restarted as `bcb1685`, under `faultcheck drive`, had no violation.

### An outage of 20 minutes

Three processes on one shared 32-core AMD EPYC virtual machine were killed with `SIGKILL` for
1,200 s, under `panedb loadgen --hosts 6000 --series-per-host 60 --late 0`. One run.

| Backlog | Refused requests | Backlog accepted after | Watermark within 30 s of the clock after | Wrong answers |
|---|---|---|---|---|
| 22 million samples | 0 | under 40 s | under 40 s | 0 of 406 checked |

`TestBacklogOfTwentyMinuteOutageIsAccepted` simulates the outage through timestamps in CI. Its
cluster has held only history, so the rules for a cluster that was current are covered by the
simulator instead.

### Stalled producers

Two clusters ran at the same time on three machines of 4 cores, each with 60,000 producers of 60
series and the same 400 panels: one under `panedb loadgen --scenario stall --phase-duration 2m`, and
one with no stall. One run.

| Stalled | Most lagging producers | Peak anonymous memory, GiB | With no stall, GiB | Ratio |
|---|---|---|---|---|
| None | 855, from reordered scrapes | 4.10 | 4.41 | 0.93 |
| One | 940 | 4.19 | 4.56 | 0.92 |
| 30% | 18,724 | 3.93 | 4.24 | 0.93 |
| 60% | 36,516 | 3.92 | 4.26 | 0.92 |

A stall adds no memory: the ratio is that of the phase before it. The watermark was never over
25.3 s old, and no query of these phases was missed or wrong.

### Late bursts

The same fleet and panels under `--scenario late-burst`, with 187,000 on-time samples/s. One run
each. No query was missed or wrong, no write was refused, and the on-time senders had no backlog.

| Burst | Nodes | All acknowledged after | Last acknowledgement to corrected | Repeated p99: host, service, fleet | Disk bytes per late; on-time sample |
|---|---|---|---|---|---|
| 200,000 | 3 machines of 8 cores | 0.8 s | 1.7 s | 36, 28, 32 ms in the next 45 s | |
| 20 million | 3 machines of 8 cores | 38.6 s | 2.0 s | 37, 51, 58 ms until corrected | 48; 41 |
| 20 million | 3 processes of 5 cores, on one shared machine | 127 s | 0.9 s | 17, 35, 57 ms until corrected | 39; 38 |

The first two rows are of commit `bd8aadb`, which admitted 1 s of
corrections per epoch. The last has 0.3 s, and 152 of its requests got a 503 and were
sent again. Single late samples were corrected within 3.9 s during either large burst.

The fleet class misses the goal of 50 ms. In the last run only the first 5 s miss it: afterwards its p99 is 18 ms.

## Separate machines, on `747da09`

Three zones with round trips of 20 ms, 9 minutes, with rules and placement flips. One zone was cut off for 70 s, one node lost
power, one was paused, one was wiped, and then all three lost power. There was no violation among 3.28 million acknowledged
samples, 24,393 answers and 862 expected alert transitions.

On `818ad09`, the seven inputs of `test/limits` also passed under cgroup limits of 256 MiB and 2 GiB, equal to `--memory-limit`.
The peaks were 211 and 1,468 MiB.
