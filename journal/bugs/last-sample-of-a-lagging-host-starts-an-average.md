# The last sample of a lagging host started a condition without bounds

- **Found by:** a developer, who left it as the [tolerance of 2%](one-lagging-host-pages-a-low-count.md#the-wait-without-bounds-was-undone), and a model's independent test, for forms that the docs promised to bound.
- **How it showed:** One host of 101 was 75 s late, and had a spike of 30 s. The lookback repeated it, and completed `for: 1m` of `avg(load) > t`, `max(load) > 5 < 100`, `(max(load) or vector(0)) > 5` and `max(load) / (1024 * 1024) > t`. The last sample of an alert whose [end was held](held-end-completes-the-for-of-a-reader.md) did the same to `count(ALERTS) == 1` and `topk`.
- **Cause:** An overdue series can disprove any row of most such conditions, so they waited for none. The last one did have bounds, but the rewrite folded no constants.
- **Fix:** Constants are folded. A condition without bounds is evaluated once more without the overdue series, and its start waits only if it does not hold there. The earlier attempt had waited for them however far the value was from the threshold. This one waits only if the start needs samples that are known to be outdated.
- **It fails toward the old behaviour:** Each metric loses only its own overdue instances. If the query fails, or no label selects at most twice the overdue series, the start does not wait.
- **Tests:** "the last sample of one lagging series of 100 completes no for of a condition without bounds" and the three scenarios after it, in `internal/rules/alerting/testdata/fleets.txt`; "the last sample of an alert whose end is held completes no for of a reader without bounds" in `readers.txt`.
- **Cost:** In a group of 50 series or more with an overdue one, such a start follows up to four more queries, of at most 5 s together. One that is within that series' share of its threshold is as late as the series. With 1,500 hosts on three nodes, three of them 60 to 210 s late, twelve such and bounded rules paged 0.3 to 0.7 s after their step, in one run. Release 518354f paged nine after 0.5 to 0.6 s, and three not within 75 s. Not measured at full size.
- **What remains:** A start that the absence of an overdue series causes, such as that of a ratio which loses its busiest host. No rule can fix that and page in time. `known.txt` has the expected failure.

## `unless` before a maximum

- **Found by:** a model's independent test. `count(up) > 0 unless max(load) > 5` with `for: 2m` paged while one host of 101 was 75 s late with a spike. The docs had listed it among the conditions with bounds.
- **Cause:** It holds only if `max(load) <= 5`, which any sample of any host can disprove. So it has no bounds, and it also holds without the overdue series.
- **It stays open.** The only fix is to wait for every overdue series, which [was undone](one-lagging-host-pages-a-low-count.md#the-wait-without-bounds-was-undone) for all such conditions, and was not tried again. The docs are corrected, and `known.txt` has the expected failure.
