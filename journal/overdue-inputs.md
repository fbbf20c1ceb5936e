# Finding the overdue inputs of an alert

## The problem

A notification waits while its alert's own series lack samples. Completeness used to be guessed per producer, which misses two senders with one
`job` and `instance`, one lagging queue of a sender, and sparse series. Per series it is exact, but alerts read millions of series, and the
answer must cost less than evaluating them.

## Options

| Option | Outcome |
|---|---|
| Check only the alerts with an unsent transition | Designed first, and not built. `ALERTS` samples are immutable, so every step of every active alert needs the answer before it is written. A reader of `ALERTS` also needs it for groups without any alert yet |
| A companion summary with a cell per group and step | Not built. It is a second evaluation per selector, with 41 cells for each of 60,000 hosts, of which 97% say "complete". Corrections would double too |
| Scan the lateness window at every epoch | It is what a first read does: 1.4 s of counted cost on Kubernetes with 8,000 hosts, against 0.22 s for a later one, and 0.7 s for the rules |
| Keep the last timestamps of every series | Not built: 48 bytes for each run of consecutive IDs, which a sharded sender makes one series long |
| Note gaps on the write path | Not built: it costs all three replicas and every metric, and a sample that never arrives is no event |
| **Keep the timelines of irregular series, and confirm the others from their last samples** | Chosen |

A gap is a fact about a series, not about a step or a window, so all rules of a metric share one scan, and all nodes one state. The range of the scan
adapts to the scrape interval, so that most series have a sample before the previous watermark. Until the watermark moves, only irregular and late series are read.

It took 0.73 CPU-seconds a minute on Moraine with 8,000 hosts, against 1.19 for the operators of its 107 rules; on Kubernetes, 0.65 against 1.46 (one run each).
The scan does not grow with the number of rules. Skipping the values would save about a quarter of it, by the profile, but would hide stale markers, so it was not built.

## The interval

The last interval predicts badly: after one hole it is too long, and after a change between two replicas of a sender too short. The lower median of
the last five came next. Random histories broke it with three holes among the five. The second shortest of eight would survive that, but for an exporter that sets
its own timestamps, such as cAdvisor, about a third of the distances would be holes. So the interval is the shortest distance of which most others are multiples.
If there is none, the series has no schedule, and the second longest counts.

Two samples are a hole if they are over 1.5 intervals apart. The scan includes the open panes, or a sample that
jitter puts 5 ms after the watermark would hold its alert for a pane.

A stale marker ends a series, but a lagging sender may hold the scrape with which it returns, as all series do after a failed one. So each partition also
tracks `up`. While an `up` is overdue, the ended series of its `job` and `instance` are too. The first version required an `up` of 0, and missed single series that return.
[Further evidence](bugs/returning-series-is-not-awaited.md) covers a producer without `up`, and one of several queues.

## Labels that joins add

In `sum by (node) (x * on (instance) group_left (node) info)`, no label of `x` reaches a row. All its series were one group, so a lagging host held every alert or none.

| Option | Outcome |
|---|---|
| No tolerance for such a group | Rejected: one late scrape of the fleet would hold every start |
| Look the labels up in the index of the other metric | Rejected: kube-prometheus's `workload` is the result of a relabeling and a second join |
| The rows of the join itself | Rejected: they vanish when `x` lags |
| **Evaluate the other operand, for the overdue series alone** | Chosen. It starts at the last complete step, since that operand can lag too |

A *route* passes the labels of an overdue series through the relabelings and lookups above its selector. It replaces the keys that a single relabeling derived, and so covers chains of both, either side of a join,
`and` and `unless`. A join whose matching labels reach the rows needs no lookup. A series without a partner at any of those steps holds nothing. If a lookup fails, the rows share a group.

## Group sizes

Counting the series of each group reads every label. Sizes matter only for the tolerance, in groups of over 50 series, and for whether *all* series of a stalled
group are silent. So large groups are counted every 5 minutes, or when their metric changes by 3%, and stalled ones on demand.

## The steady cost

Counters that are read before and after a steady span say much less than those of a whole run. With release 67b4063 on Kubernetes, 15,000 hosts and three nodes, 120 s took
176 CPU-seconds. Alerts counted 13.8 s and overdue inputs 5.4, and all 1,064 steps were applied within 1 s of their publication. History and warm-up had counted 30 and 18 s,
and applied 29% within 2 s. By the profile, the scan took 1.75 s, the reports 1.05, and their grouping 0.84.

Reports and lookups now keep the labels of incomplete series between panes. One run each, without panels, with 2,000 hosts and 100 rules, all three at once on 4 cores.
The builds differ in other changes too.

| Per pane | 67b4063 | With returning series and lookups | With kept labels |
|---|---|---|---|
| Counted seconds of overdue inputs | 0.11 | 0.12 | 0.13 |
| MB allocated in package `inputs` | 34 | 47 | 29 |

So only the allocations are shown to fall. With 4,000 hosts, 200 rules and another seed, the second build counted 0.31 s a pane against 0.18, probably for its lookups; the third was not run there.

Not tried: scanning a series only in the panes in which it is due; omitting holes whose timeout has passed; and restricting the batches between panes, a third of all evaluations, to the held alerts.

## Wrong guesses

- **Few series are overdue.** At the end of a history load, half of 8,000 hosts were behind. Per-series rules then had 880,000 groups, and a read took 11 s.
  Beyond 16,384 groups, a selector now reports by instance, or without its most diverse label. A row then waits for more than its own series, never for fewer.
- **Three even samples show a regular series.** With every other sample missing, they are even too, at twice the interval. A regular series now keeps its
  interval, at 16 bytes for each run of IDs. That also halved the range of the scan.
- **One sample predicts nothing.** A new pod is pending in its first scrape. If its sender then lagged, `for: 30s` completed on the lookback, in 2 of 7 runs with faults.
  Such a series now has the usual interval of its metric. The price is that a single pushed sample of a periodic metric counts as a silent series.
- **A late sample outside the window changes nothing.** It can be inside the previous epoch's window, and fill a hole that ends inside the present one. The
  comparison with a full scan found that.

## Limits

- The interval of a series is sought for twice the rule's window before the lateness window: at least 30 minutes, and at most 6 hours.
- A series without a schedule is read for the whole lateness window at every pane.
- Before cluster version 3, the series of partitions without a local replica are gathered raw. Beyond 16 MiB per node and metric they count as complete, and `up` is not followed there.
