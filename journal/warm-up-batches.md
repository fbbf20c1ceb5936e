# Warm-ups after a cold start

## Problem

With all 4,000 panels of full Moraine first seen at once, 24 cores saturated and queries timed out. Each owner warmed two summaries at a time, each with its own scan, while every refresh of their panels started another rebuild of the same series.

## Changes

| Change | Measured |
|---|---|
| Up to 24 queued summaries of the same metrics, pane width and similar length warm up in one call, and catch up together | One partition, sums over `http_requests_total`, 241 steps: 5.2 ns per series and step alone, 2.2 in a batch of 24 (`-bench Partition/warm-up` in `internal/operator`, one run on a loaded machine) |
| A rebuild shares the scan of another in the same call whose selectors include its own | Part of the figure above. Disjoint selectors are not merged: they would share no decoding, and would pay for a filter |
| An expensive range read waits up to 15 s for a planned summary, which moves to the front of the queue | Not measured |

A batch gains a factor of 2.3, not 24: once the scan is shared, the exact sums into 24 tables and the rate kernel of each window remain. Only a plan with fewer, united groupings removes those.

## Decisions

- All members ask for the steps of the longest, within a factor of 1.5, instead of teaching the evaluator to share a scan between different steps. A history ignores the extra steps. Long histories are loaded in shared chunks of 384 to 1,024 panes. A member that fails is tried in a batch of four and then alone, at its own steps, so that another member's length cannot demote it.
- Not every read waits. A one-service panel rebuilds in milliseconds, while the fleet-wide summary that will serve it may be queued for a minute. A read waits only if its last rebuild was expensive, or slow, which on a saturated cluster all are.
- Waiting inside `Read` and then reading was the first idea. It cannot work: the new cells begin at a later epoch than the read's. So the query starts again at the newest epoch, once.
- A table above 4 MiB in a family of many jobs gets as few as two accumulators, not one per worker, to bound the memory of a batch.

The fixed shares of a batch and the rule for waiting were replaced later: [warm-up-phases.md](warm-up-phases.md).
