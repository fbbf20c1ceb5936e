# Where final operators run

## Problem

An owner sent the finalized rows of a summary to the node that received the query. `topk(5, histogram_quantile(0.99, sum by (le, service) (...)))` reads 3,600 rows of 241 steps: 6.9 MB, or 140 ms on a 50 MB/s link, against a target of 25 ms for a whole dashboard. Its answer has about 1,200 points. A remote read of 600 rows took 3.4 ms even over loopback ([maintained-cells.md](maintained-cells.md)).

## Options

Only the last two were built (ef2f0da). The sizes are calculated for that query; the change was not timed by itself.

| Option | Bytes between nodes | Notes |
|---|---|---|
| Compress the floats | about 6 MB | Rates have full-precision mantissas |
| Cache settled steps on the receiving node only | 1.2 MB | The hit rate falls with the number of nodes that share a panel's refreshes |
| Send chosen operators with the read | 10 to 50 KB | Needs a wire form for plans, and a ratio still takes two calls |
| **Send the query text, steps and epoch to the owner** | 10 to 50 KB | The owner has the same engine and its own plan cache |
| **Leave absent points out of a matrix** | 10 KB | One mask word per 64 points |

An answer is a function of the query and the epoch, so forwarding needs no new invariant, and every failure has one remedy: evaluate locally. The price is that a query that fails on the owner runs twice.

A query is not forwarded if its summaries have no common owner, if it pins `instance`, if it has no final operator, or if it reads raw samples. Its usage is recorded on the owner, which the planner adds up like any other node's.

## Refreshes

A ratio by cluster has 9,640 points, so its forwarded answer was 77 KB at every refresh, although the owner had computed only the last 41 steps. The receiving node now caches the answer too, and names its cached steps in the request. The owner confirms them as it would its own, and returns the rest: 13 KB, by calculation. If the answer has an annotation or a limit, the receiving node names none, and the owner's cache serves as before. The change was not timed by itself.
