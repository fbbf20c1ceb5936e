# Reading alert conditions as changes

## The problem

An alert's state is recomputed when a late sample changes a step, so its evaluator needs the rows of the whole lateness
window at every epoch: 41 steps, or 5,761 with `--max-lateness 24h`. In the workloads, 2% of the scrapes are reordered and 0.1%
are up to 9.5 minutes late. Nearly every step of a fleet-wide rule therefore changes at every epoch, but in few rows.

[Overdue inputs](overdue-inputs.md) has the other half of the read side.

## Options

| Option | Outcome |
|---|---|
| Evaluate the window again at each epoch | It is what a first read does: 2.0 s of counted cost on Kubernetes with 8,000 hosts, against 0.7 s for a later one. It remains the fallback |
| Maintain the window as a panel, in tiles and the graph | Not built. A prototype took 25 MB for 600 hosts, so 2.5 GB at full size. The graph follows only the last 10 minutes. A page would wait for an owner, which dashboards can overload, and whose loss takes 4 s to notice |
| Add a matcher for the late instances to the text | The previous design. Parsing and matching those patterns took 6% of all CPU |
| Diff two evaluations in the reader | Not built: it needs a second copy of every row, which the evaluator already has |
| **List the late series, and evaluate the rows that they can reach** | Chosen. It keeps no rows, so a failover, a skipped epoch and a 24-hour window are the ordinary case |

`compiler.ListInputs` gives each selector its *keys*: the labels in which a row equals every series that it depends on. If one label is a key
of all selectors, the rows with some of its values follow from the series with those values alone. The values travel beside the summary, as data,
so plans and expressions stay cached. A scope has one label, not a tuple: a superset costs little, and one column is cheap to filter.
The engine checks the label against the plan that it really runs, because a recorded name is replaced by other text.

Late series fall into three classes by age. With one class, a single 9-minute-old scrape would make the reordered ones of that epoch, which are 20
times as many, 36 steps long.

## Large groups

Wrong guess: that scopes alone would do. A service of 200 hosts has a reordered scrape in 95% of the panes, so its rules scanned all its series
again, without lookaheads. Such a summary has few cells. Once a revision has scanned 16 series per row, the evaluating node keeps those cells for 10
minutes, and corrects them with the code of the tiles, in the fan-out of the new step.

CPU-seconds in 60 s, in the operators, on one node with 8,000 hosts and their 107 rules. A loop called only the reader. One run each, on 4 cores of a
machine with a load average of 35:

| | Moraine: new steps | Revisions | Kubernetes: new steps | Revisions |
|---|---|---|---|---|
| Scopes alone | 1.57 | 1.38 | 1.02 | 3.27, with about 1.2 of storing recorded points |
| With kept cells | 1.02 | 0.17 | 0.87 | 0.59 |

The first runs shared their cores with a test, which probably explains their slower new steps.

A node that cannot list the changes since an epoch computes no steps of that request either, since an advance has no use for them. Mixed with
ordinary rebuilds, that would have given empty tables after a deletion. The rebuilds are repeated in that case.

## Against 7a90b46

One node with 3,000 hosts and 100 rules, on 4 cores that other tests shared. The builds alternated three times. b7c73cf2 has many other changes, so the totals do not isolate this one.

| | 7a90b46 | b7c73cf2 |
|---|---|---|
| Kubernetes with panels: CPU-seconds in 60 s | 18.9, 18.3, 19.6 | 17.8, 16.5, 16.9 |
| Anonymous MiB at the end | 1,165, 1,154, 1,100 | 1,290, 1,167, 1,053 |
| Moraine without panels: CPU-seconds | 8.1, 8.2, 7.9 | 9.0, 8.9, 8.9 |
| Anonymous MiB | 499, 510, 486 | 507, 507, 473 |

Moraine costs 11% more. Its rules rarely deferred a step, and ignored the late samples of aggregates. The search for gaps is about 0.4 s of the difference.

## Limits

- A rule without a common key, such as `avg by (workload)` over a join that adds `workload`, is evaluated whole at the changed steps.
- An import or a deletion evaluates all rows again, at the steps that read its metric and times.
- Before cluster version 3, a partition without a replica on the evaluating node counts as changed throughout the last 10 minutes.
