# The main job after the redesigns of cluster version 3

**Problem.** The fixes before release 7a90b46 were timed on a small workload without rules, and seemed to cost 5% (the last section). On Kubernetes at full size they cost 36%. So the redesigns of alerts, recorded points, deltas and series IDs were timed there.

**Result.** 6.6 to 6.8 cores against 7.2 to 8.7, with seed 7101; docs/performance.md has the method. In the third pair the machine's CPUs waited 400 and 3,180 s for the host, against 5 to 17 s in the others, so the fair gain is that of the first two pairs: 7 and 11%. The changes were not timed one by one at this size, and later fixes were not timed.

| Measure | 7a90b46 | 614af8a |
|---|---|---|
| Cores | 7.24, 7.38, 8.66 | 6.77, 6.56, 6.63 |
| Anonymous bytes per series copy | 459, 472, 487 | 433, 436, 467 |
| Repeated panels, worst class, p99, ms | 36, 34, 137 | 29, 30, 36 |
| First-seen fleet panels, p99, s | 2.1, 1.8, 3.6 | 2.7, 2.5, 2.1 |
| Write p99, ms | 77, 82, 281 | 69, 85, 84 |
| Misses in the cold start | 4, 0, 0 | 0, 0, 6 |
| History, thousand samples per CPU-second | 558, 552, 589 | 525, 498, 395 |

Counted seconds of the rules' queries, over all nodes and the whole run, history included:

| Work | 7a90b46 | 614af8a |
|---|---|---|
| Alerts | 134, 140, 132 | 321, 329, 457 |
| Deferred steps and lists of producers | 895, 1,215, 1,076 | none |
| Overdue inputs and late samples | none | 241, 243, 247 |
| Checks | 0, since the search for clients' samples was not counted | 69, 70, 67 |

**What is still short.**

- Completeness now costs less than the alerts, but partly because the alerts cost 2.4 times as much: they include the corrections. It is still more than the old alerts alone.
- Loading history takes 6 to 11% more CPU per sample in the two quiet pairs. The cause was not profiled.
- By `panedb_rule_evaluation_delay_seconds`, only 22 to 24% of the steps were applied within 2 s of their publication, and the mean was 8 to 10 s. That includes the history and the cold start, because the counters were read only at the end, which was a mistake. The steady delay of pages at this size is therefore unknown, and these figures give no reason to think that it meets 2 s.

## The earlier comparison

Three nodes and `panedb loadgen --hosts 4000 --history 15m --bulk-history --warmup 30s --duration 45s` share one 32-core virtual machine. The builds ran alternately, three times each; the host was busy during the first run of each. No query missed, and no answer was wrong. The workload has no pairs, OTLP or server-side rules, whose work grew most.

| Measure | f86673b | d86998d |
|---|---|---|
| Cores | 1.36, 0.80, 0.80 | 0.88, 0.84, 0.81 |
| Peak anonymous GiB | 1.65, 1.73, 1.61 | 1.78, 1.78, 1.77 |
| History, thousand samples per CPU-second | 316, 796, 797 | 566, 780, 736 |
| Repeated host panels, p50, ms | 8.3, 3.5, 3.3 | 3.9, 3.3, 3.3 |
| Their p99, ms | 27, 6, 6 | 7, 7, 5 |
| Write p50, ms | 15.6, 4.0, 4.2 | 5.7, 6.0, 5.3 |
| Write p99, ms | 76, 46, 46 | 47, 47, 46 |
