# One lagging host of 50 paged a low count

- **Found by:** a model's review of the stated limits, and its independent test.
- **How it showed:** With no fault, `count(x) < 50` paged when one of 50 hosts paused for 45 s. A scenario asserted that page.
- **Cause:** Up to 2% of a group's series [held no start](limits-of-waiting.md#two-choices), so that the slowest host of a large fleet does not delay every aggregate.
- **Fix:** If the rule compares a `sum` or a `count` of the selector with an upper bound, or for equality, every overdue series holds its start, until the usual timeout. If the rule is `count(...) < n` and each series adds at most 1, it waits only while the overdue series could lift the count to `n`, so one slow host does not delay the page for a lost zone.
- **What remains:** Ratios, averages, quantiles and high sums keep the tolerance. Any series can move a ratio or an average without bound, so a strict wait would make each error ratio of a large fleet as late as its slowest host. After a failover, a gap within the tolerance counts as timed out.
- **Tests:** "one series of a large group holds the start of a low count or sum for 90 s" and the scenario after it, in `internal/rules/alerting/testdata/waiting.txt`.
- **Cost:** A low sum over a large fleet pages as late as its slowest input: up to 90 s for a lost scrape, and the lag of a host that is behind.
