# Rules during a cold start

## Problem

With 30 million Kubernetes series on three nodes, a cold start did not converge, and reserved work took 76% of the
operators' time. Alert batches timed out after 60 s and began again. Settled and without dashboards, the same rules
used about 0.75 of a node's 2.9 cores (one profile), so the cost was in the start.

Profiles cannot attribute a shared pool's scans, so `panedb_rule_cost_seconds_total` came first. Four fifths of the
start's cost was not alert queries but the one-off queries around them. Each of those went to its owner, with a
fan-out of its own, filled tiles that nothing read again, and waited behind advances.

## Changes

One node on three cores of a shared machine, `--hosts 1800 --alerts 800 --panels 0`, 20 minutes of history. Figures
are for the first 45 s, the history load included. Three alternating runs, before and after all but the last change below:

| | Before | After |
|---|---|---|
| Process CPU, s | 55, 48, 64 | 41, 39, 52 |
| Reserved operator time, s | 16.3, 13.9, 22.7 | 7.5, 7.3, 12.8 |
| Tiles and bindings, MB | 464, 437, 726 | 84, 92, 83 |
| Counted cost of row counts, s | 8.6, 10.9, 9.9 | 3.4, 3.9, 3.4 |
| Of alerts | 2.3, 2.3, 2.2 | 2.0, 2.4, 1.9 |
| Of storing | 1.6, 1.2, 1.4 | 1.0, 1.1, 1.0 |
| Of producer lists and probes | 1.0, 1.0, 1.0 | 1.1, 1.0, 1.1 |

| Change | Alone, in one run |
|---|---|
| One-off queries share a fan-out and keep no tiles | Row counts from 8.5 to 5.4 s; tiles from 373 MB to 0 |
| Row counts of a history keep their bindings | From 5.4 to 3.5 s |
| Storing is not reserved until 15 minutes are due | Not measured |
| A timeout is no fault; a new producer is looked up alone | Not measured |
| A history whose batch takes over 5 s is followed only as far as `for` needs | 2 to 22 steps for 41; not timed |

## Why rules waited

Every timeout counted as a fault, after which any late producer holds its rules for 90 s, so repeated timeouts held
them for good. A stall of 18 s has the same effect once: 583 rules waited, and 8 did 105 s later. One run at full size
had 150 waiting for seven minutes after a failure at its start. See [long waits](rule-completeness.md#long-waits).

## Slow rules

| Option | Outcome |
|---|---|
| One batch per metric | Not built: more fan-outs at every pane, and the next pane still waits |
| Split by counted cost | Not built: a query that times out reports none |
| Split a slow batch in four, in the background; fast parts rejoin | Chosen. At most seven parts, so an overload loses little sharing |

On a running node (one run), a rule of 7 s was alone after three panes, and the others then took 0 to 0.6 s. In another
run, rules with its selector still took 3.5 s, probably waiting for the operator's lock on their shared series.

## Failure markers

A marker was final, although a late stale marker can remove the duplicate that caused it. Probes now check marked steps
again, by their risks alone; a rule whose risks are never empty stays marked until the step is stored. Checking the
risks in each query would close the remaining pane of delay, at the price of a fan-out over the whole rule. That was
[built later](recorded-name-checks.md).
