# Summaries kept memory that writes needed

- **Found by:** a review of the journal (KB6), and overload runs of the load generator.
- **Showed as:** Writes got `memory-in-use` while tiles and maintained answers held half of the budget. A sender that is refused for longer than the lateness window loses samples.
- **Cause:** `--summary-memory` was a fixed share, whatever the stored series and the writes needed.
- **Fix:** Summaries get at most what the budget has left for reads at some moment of the last 20 to 40 s. On an overloaded node of 256 MiB, refusals of writes then stopped after about half a minute; without it they were still growing when the run was ended. That is one run each, with `--summary-memory=140MiB`.
- **Test:** `TestSummariesGiveWayToALastingNeedOfWrites` in internal/summary.
- **Cost:** A node that is short of memory demotes summaries, and rebuilds their reads; not measured.

KB6's own mechanism, the eviction of the mapped index, needs a real memory cap, and was not tested. Without a cap, one core and 512 MiB took a Kubernetes fleet of 1,200 hosts at 1,000% churn an hour for 14 minutes. No sample was refused, no answer was wrong, 6% of the queries missed, and memory peaked at 483 MiB.
