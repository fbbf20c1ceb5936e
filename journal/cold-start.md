# Cold start at full size

## Problem

The first run of all of Moraine (31 million series, three 8-core machines) answered nothing but host
panels. All 4,000 panels were new at once, rebuilding them every 15 s is priced at 250 cores, and the
warm-ups that would end this got almost no CPU. At a tenth of the size the same start takes seconds
and had hidden all of it. Each row below is one restart of the three nodes under full load, so it
changes several things at once; the last column is the reason that its profile showed.

| Build | Outcome | Cause found |
|---|---|---|
| Warm-ups at the lowest priority | The most beneficial summary had made no progress after 60 s | Rebuilds never leave a slot free |
| Warm-ups alternate with rebuilds | 127 of 848 warm after 2 min; half of the queries time out | Admission was first in, first out. A rebuild started after 29 s in the queue and was canceled at 30 s: 1,390 CPU-s spent, 170 in rebuilds that ended. Size probes took another 344 CPU-s, and rules waited in the same queue |
| Newest first, slots for rules, sampled probes | 96 of 1,246 warm after 80 s | One summary per scan, two at a time per owner |
| Warm-ups of one metric share a scan; expensive reads wait 15 s for them | 845 of 1,126 warm after 6 min, then thrashing | A live heap of 7 GB grew to 16 GB and evicted the blocks from the page cache. Restarted rule evaluators read their state in the dashboards' queue and timed out |
| Up to 8 warm-up turns per rebuild turn; 1 GiB of garbage; reads wait 60 s | On the one load generator inspected, the last timeout came after 7.5 min, and none in the next 11.5 min | See below |

## Wrong guesses

- **Batching would be enough.** It makes a summary 2.3 times cheaper, not 24 times, because most of
  the cost is per summary: the window function and the exact sums.
- **Less garbage is always better.** With 1 GiB of headroom the collector ran almost twice a second,
  and stopped the world for up to 635 ms: it waited for `append` to copy a cell array of hundreds of
  megabytes, which cannot be preempted. Nodes lost leaderships. The arrays now grow in preemptible
  chunks (`matrix.Extend`), and the headroom is 2 GiB.
- **A slow rebuild is an expensive one.** On a saturated cluster every rebuild is slow, so panels that
  cost a millisecond waited for summaries at the end of the queue. Only measured CPU time now makes a
  read wait every time (`summary.rebuildCost`).
- **Newest first is free.** It starves cheap reads as much as expensive ones; a probe of one series
  waited 35 s. Reads that are known to be cheap now use the slots of one-host reads.

In the last row 3,750 CPU-s had gone into warm-ups after 6 minutes, of which about 1,500 were for
summaries still in the plan. The rest was for summaries that the planner had replaced, or that
outgrew their share of a batch and were scanned again. One union of groupings had 326,478 groups.

## Result

With those changes, the planner's [wider summaries](placement-costs.md), an empty plan, and the four
load generators starting 35 s apart, the last timeout came 3.2 minutes after the first panel. The
staggered start makes this easier than the rows above. The next step is to answer from the newest
panes of a summary while older ones still load, and to keep a second copy of the largest ones.

[warm-up-phases.md](warm-up-phases.md) continues from here.
