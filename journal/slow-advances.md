# Slow advances cost freshness, not latency

## Problem

At ten times Moraine, 34% of the queries missed. An advance took 8.5 s on average, although its pane closes were about 2 s
of a node's workers: it alternated with up to 122 other reserved evaluations. The coordinator then published epochs
that the tiles had not reached. A set that was behind visited every epoch for which a read waited, and each visit listed the
late changes again. Corrections were 515 of 1,246 counted seconds.

## Options

| Option | Outcome |
|---|---|
| Serve each read at the newest epoch that its owner has reached | Not built. Two owners would differ, which breaks P2 |
| Advance cheap and heavy sets separately | Not built. A publication waits for both, and they would no longer share scans |
| Refuse a read after 15 s, and rebuild a light one after 250 ms | The earlier design. The rebuilds added load while advances were slow. Removed in `13e9d1b` |
| The coordinator waits for the owners; advances run first; sets jump, and queries restart | Chosen |

One evaluation now takes sets from any epochs. Their new panes share one call of the operators, and only the corrections
run once per starting epoch. A query restarts at most twice; after that, sets visit its epoch.

## Results

One run each, on different machines. The builds include other changes, so no gain is known by itself.

| 15 s at ten times Moraine | Before, 6 minutes after a cold start | `7e01c7d`, 4 minutes after |
|---|---|---|
| Mean advance, s | 8.5 | 1.9 |
| Counted corrections, s | 515 | 94 |
| Missed queries | 34% | 3% |

Requests also name their metrics now. Before, every node parsed every summary to find them, which took 4.4% of all CPU.

## What failed

- **Only the current sets had priority at first.** In a cold start of full Kubernetes, 400 to 890 light sets of one owner then
  stayed an epoch behind for a minute, because each step took 3 to 11 s beside the scans. They now have the same priority, and
  the publication waits for them.
- **A read with no step left to return restarted** if a newer epoch had been published. A review found it. It was part of
  86,000 restarts in 5 minutes; its share is not known.
- **A jump lists only the net change.** A step held from a skipped epoch could keep a value that a later sample had reverted.
  Reads now state the newest epoch of their held steps.
- **Heavy sets still caught up without priority.** In a run at ten times Moraine on `818ad09`, 30% of the queries missed for 6 minutes.
  One node's transport had deadlocked, and another had 146 waiting evaluations, on which only advances made progress. Hundreds of sets
  stayed behind, and scans that no lookahead could serve were over half of all scanned series. Now every transition has the
  priority, the publication waits for all live sets, and clusters of 8 or more nodes hedge every scan.
- **A new set could skip the epoch of its own read**, while the rest of the batch ran. That read then rebuilt all its steps. It now restarts.

With all but the last of these changes (`3dcc214`, one run), ten times Moraine missed 0.02% after 4.5 minutes. A mean advance took 5.7 s, and the
p99 of corrections was 10 to 14 s, and up to 26 s before that.
