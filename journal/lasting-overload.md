# Refusing the most expensive rescans

## Problem

When repeated panels exceeded the capacity, panels of every size timed out, and writes took seconds. Goroutine dumps showed
over 1,500 reads waiting for a scan on one owner. Reads that repeat may wait 30 s, because a cold start needs that, so the
backlog stayed 30 s long for good.

## Options

| Option | Outcome |
|---|---|
| Shorter waits after a minute of congestion | [Tried](cold-start-order.md#a-lasting-overload). Any limit on the wait keeps the cores full, and refuses by arrival and not by cost |
| Refuse a query by the counted cost of its last refresh | Not built. Hundreds of panels share one join and only the first pays for it, so they would be refused one per period. A prefetch pays outside of any request |
| **Refuse rescans by their estimated cost** | Chosen. The estimate exists before the work, and every path to a scan passes it |

A rescan computes steps that an earlier refresh has computed. A cold start has almost none, so it cannot start the shedding,
however long it takes. The capacity is not known, since counted cost omits the final operators. So the owner controls the share of the
rescans' cost that it admits, cheapest first, until its backlog is busy for a quarter to a half of the time.

## Result

`panedb loadgen cluster --workload kubernetes --hosts 3000 --panels 6000 --node-cores 2 --node-option summary-memory=4MiB`, with the
generator on the same four cores of a busy machine. One run each.

| | Before, from 60 s on | After, from 120 s on |
|---|---|---|
| Missed queries | 17%, many by their timeout | 40%, all refused |
| Median of host and fleet panels, ms | 1,191; 1,527 | 73; 222 |
| Write p50 and p99, ms | 340; 1,920 | 56; 357 |
| Correction p99, s | 12.5 | 2.5 |
| Anonymous GiB, peak | 6.2 | 3.9 |

Of 2,806 range queries in 7 s of the second run, none timed out, and 3 took over a second. Shedding began after about 50 s.

## Wrong refusals

An independent test found three, each with a simulated owner. The run above preceded their fixes, and was not repeated.

| Load | What was refused | Fix |
|---|---|---|
| One tenant overloads the owner with panels of 100 ms, and another has one of 300 ms | Every refresh of the latter | Rescans are admitted by the cumulative cost of their tenant |
| A dashboard needs 25 s of scans every 105 s | 35 of 150 requests, from an owner that was idle for three quarters of the time | Shedding begins after 30 s instead of 15. The queue admits no longer burst |
| Four exports read consecutive hours | 134 of 160 requests: the next hour looked like the next refresh | A range that shares at most its boundary with the earlier ones, and extends them by over 2 minutes, is new |

## Scans of the plan

With [ten fleets](ten-fleets.md), 3,200 planned summaries stayed warming for 5 minutes, because an overloaded owner ran no scan for them, while
it advanced about 5,000 unplanned ones that they would replace. An overload now suspends those scans for at most 90 s, and they then run without pauses.
Only a unit test covers that. It cannot be enough there by itself: the plan counted 69 cores, each advance took 5 to 7 s, and most slow queries
waited for tiles that were filling or catching up.
