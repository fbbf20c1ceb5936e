# With little summary memory, keep results and lease the rest

## Problem

With a quarter of the memory of `maintain-all`, the repeated p99 was several hundred milliseconds. Wrong guess: that stored tiles would
end this. They spare the settled steps, but the slow panels are per-pod ones whose last 10 minutes do not fit, and late samples keep those changing.

## Causes

| Cause | Change |
|---|---|
| The graph reported its size before it dropped its excess, so each large refresh demoted planned tiles for 2 minutes | Only its share counts |
| The plan scanned the 2 oldest panes of a tail that a read had just computed. With their windows they cost as much as the other 42 | A tail gains them by waiting |
| An answer without nodes had no prefetch | It leases nodes from its prefetch until its request |
| Tiles over the budget left as soon as they were read, so the next panel of the dashboard scanned again | They stay for 1.5 s |

Leased memory is outside `--summary-memory`, like that of a running query, and inside `--memory-limit`.
