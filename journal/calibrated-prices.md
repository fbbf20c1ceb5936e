# Calibrated prices, and owners that are short of memory

## Problem

Predicted upkeep was within 25% for 9% of summaries, and bytes for 23% ([placement-budgets.md](placement-budgets.md)).
Listing each summary's counted parts beside its formulas showed why:

- The first advance binds all series, and counted as upkeep.
- A small summary costs a fixed share of its metric's work: 0.1 ms per pane for one metric, 1 ms for another.
- Corrections had no formula.
- Labels were assumed to take 160 bytes, and take 30 to 550. No formula can know which rows are constant.
- Measured bytes included panes beyond the retained ones.
- The jackknife estimator let a few large groups hide many small ones: 106,000 groups for a superset of 328,000.

## Options

One node, Kubernetes with 3,000 hosts and 1,000 panels, one run each. Counted work does not depend on the machine's load. A summary's own
measurement is left out of its prediction.

| Model | Upkeep within 25% | Bytes |
|---|---|---|
| Formulas alone (with 200 panels) | 17% | 14% |
| Label sizes from the sample, Chao and Lin's estimator, and per metric a line through the live summaries, by least relative error | 38% | 71% |
| The same by least logarithmic error (`d8a4e42`) | 56% | 72% |

Relative errors favor low predictions: the median summary cost 1.31 times its price. That variant was not committed.

Only a line's slope enters decisions. It is the same for all candidates of a read, so an unmeasured one has no advantage. Bytes of members are measured, though, and under a tight budget
`sum by (job, pod)` then gave way to the equally large `sum by (metrics_path, pod)`. Summaries of equal estimated size now share their measurement.

## Flips

With 1,000 unchanging panels and ample memory, none of 546 summaries flipped in 2 minutes. **Tight budgets still flip**, and neither remedy helped (one run each):

| Flips in 2 minutes | 300 MiB | 206 MiB |
|---|---|---|
| Before | 56 | |
| Shared measurements (`9296b9a`; other parts had changed too) | 111 and 121 | 284 |
| Also restoring present summaries after a plan is replaced (`c2916b3`, removed) | 121 | 277 |

In the two runs that I inspected, the graph was still growing, so the tiles' budget shrank by 6 to 8%. I suspect that this forces whole new plans.

## Owners

| Option | Outcome |
|---|---|
| The coordinator assigns every metric by size | Not built: it must poll all nodes, and every move recomputes the answers over that metric |
| An owner whose budget binds gives one metric away, in a document that only it writes | Chosen (`5b97814`) |

On three local nodes with budgets of 4, 200 and 200 MiB, the first moved two metrics in 8 minutes. Priced rebuilds fell from 0.036 to 0.012 cores, and no answer was wrong.
Within their budgets, owners stay uneven: 2.2, 1.5 and 0.7 GB at full size.
