# The last sample of a lagging host lengthened an aggregate's `ALERTS`, and paged its reader

- **Found by:** a model's independent test.
- **How it showed:** One host of 101 was 75 s late, and had a spike of 30 s. `max(load) > 5` fired, rightly. The lookback repeated the spike, those steps were written as firing, and a reader with `for: 1m` paged.
- **Cause:** Up to 2% of a group's series held its start and its end, but not the steps between them.
- **Fix:** If any rule reads the alert, its further steps are held like a start: until they are [certain](one-lagging-host-pages-a-low-count.md), or [hold without those series](last-sample-of-a-lagging-host-starts-an-average.md). Its readers wait meanwhile.
- **Rejected:** Writing the steps, and only listing them as awaited. The certain rows of all unsettled steps would be needed at each pane.
- **Tests:** "a reader does not page for the repeated last sample of a lagging host in an aggregate" and the scenario after it, in `internal/rules/alerting/testdata/readers.txt`.
- **Cost:** While such an alert fires and any of its series is overdue, each pane has a second query of the rule. Not measured.
- **What remains:** Pending steps and those of a low total are written at once. Holding the first would delay the rule's own certain start, and the second are never certain. `known.txt` has the expected failure.
