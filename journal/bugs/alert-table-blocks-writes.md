# The alert table filled the memory budget, and writes stayed refused

- **Found by:** a model's independent test, alerting/10.
- **Showed as:** On three nodes of 256 MiB, 18,000 alerts with a 1.5 kB label that holds `$value` grew `alert-tables` to 102 MB on each. Every write got 503 `memory-in-use`, also after the rules were removed. Memory peaked at 309 MiB.
- **Cause:** The bounds on active alerts, resent ends, undelivered changes and unwritten points counted alerts, and every replica of the table holds their labels. Ends expire in event time, which stops with the writes.
- **Fix:** Those bounds also count bytes (`labelmemory.go`). A step whose new labels do not fit only ends alerts, and fails with `alert-limit`. Keeping the alerts, as the limit on their number does, would leave such a rule failing for ever. A batch stops once its steps have used the budget. With that alone, writes continued but one node reached 259 MiB: a checkpoint encoded a rule's records in one piece, with 46 MB of buffers. It now encodes chunks, and the share of resent ends was halved. The peaks were then 200 to 221 MiB, in one run.
- **Test:** `TestChangingLongLabelsKeepTheTableSmall`, `TestRuleOverTheLabelBudgetEndsItsAlertsAndRecovers` and `TestConstantLongLabelsFitTheWholeAlertBudget` in internal/rules.
- **Cost:** A rule that replaces over 1/32 of `--memory-limit` in labels at each step starts alerts only at every second step. Fewer ends with long labels are resent. The alert section of manifest 4, which no release has written, has chunks. One pass over the active alerts per step, and over the recent ends per commit; not measured.
