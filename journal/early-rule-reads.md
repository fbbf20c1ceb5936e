# What a page waits for

## The problem

On Kubernetes with 60,000 hosts, release 0.7.0 applied 49% of the alert steps within 2 s of their publication in one run, and 81% in a steady minute of another. The goal is 99%.

An execution trace of one node and pane shows the 1.6 s from the publication to the commit:

| Phase | ms |
|---|---|
| Listing late samples, beside the search for gaps | 320 |
| New steps and revisions in the partitions | 1,020 |
| Final operators | 170 |
| Applying and committing | 90 |

The workers were busy throughout the first two, so their order hardly matters. But in the 600 ms before the publication, while the graph advanced, about five of eight cores were idle.

A log of each request, at 8,000 hosts, showed revisions at three times the counted cost of all new steps. **Wrong guess:** that the large ones matter. The most costly shape was
`avg by (cluster) (avg_over_time(up{namespace="x",job="y"}[5m]))`, with 23 series a request: each searched the index of 64 partitions.

## Changes

- **Kept cells.** A summary with few rows [keeps its cells](alert-conditions.md#large-groups) once searches are most of a revision's cost. Corrections start from each metric's list of late samples, and search nothing.
- **Prefetch.** The reads of a pane begin when the node's summaries have advanced. The batch after the publication uses them only if it plans equal requests at that epoch.

Kubernetes with 15,000 hosts, 800 rules and 1,000 panels, one node that shares 4 cores with the generator, on a loaded machine. Each figure is one run of 75 s, with the seeds 5531 and 5532:

| | Neither | Kept cells | Both |
|---|---|---|---|
| Counted seconds of alerts | 18.1 (six panes, not five), 13.1 | 8.1 | 8.6, 8.6 |
| CPU-seconds of the node | 79, 74 | 66 | 68, 60 |
| Mean time from publication to applied step, s | 1.46, 1.60 | 1.32 | 1.06, 0.94 |
| Steps within 1.5 s, % | 55, 60 | 80 | 100, 100 |
| Pane end to publication, median, s | 6.5, 6.6 | 6.5 | 6.7, 6.2 |

At 8,000 hosts the prefetch alone gained nothing clear (0.71 and 0.68 s), probably because the graph has little to advance there. Neither change is measured at full size, where more summaries
already had kept cells, so expect a smaller saving of CPU.

## Not built

| Option | Why not |
|---|---|
| Evaluate and commit before the publication | The epoch's faults are known only then, and a page must not precede its step |
| Start before the summaries have advanced | No core is idle in that phase, so it would only delay the publication |
| Revise at an earlier epoch too | It repeats the fixed cost of revisions |
| Scan a series for gaps only when it is due | At most 2 of 296 CPU-seconds at full size |

## The page probes

`page.publication_to_page` has a p99 of 24 to 55 s in all these runs, although every step was applied within 3 s. It includes alerts that wait for overdue inputs. Each probe is an aggregate of the
fleet that fires every minute, so by reading, one overdue series holds its end and with that its next start. `panedb_rule_evaluation_delay_seconds` excludes those waits.
