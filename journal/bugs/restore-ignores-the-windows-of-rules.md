# A slow restore gave rules a part of the backup

- **Found by:** a model's independent test.
- **How it showed:** A backup that ended an hour ago was restored by samples beside running senders, and a proxy delayed its second page. `abs(sum(sum_over_time(sent[6h])) - sum(sum_over_time(received[6h])))` was 0 before and after the restore. An alert on it paged meanwhile, and a recording rule stored 160.
- **Cause:** The lease compared the backup's newest sample with the unstored or unsettled steps plus the lookback only, and ignored the windows and offsets of the rules.
- **Second cause, found by the test of the first fix:** No wait holds a step that settles. The restored part changed all 40 unsettled steps of a running cluster, and the oldest settled one pane later, so the page came within 15 s, also for a recent backup. Earlier tests had a cluster that was younger than its lateness window.
- **Fix:** Each recorded name and each alert rule compares the age of its own inputs, through other rules, and their selectors with the lease, whenever it evaluates. So a rule that is loaded during the restore waits too, and unrelated names go on being stored. An alert's step that reads the backup counts as failed once it settles, or if it precedes the restore. It is read again if the restore ends first.
- **Rejected:** Pausing such a rule, and catching up afterwards. That is exact, but after a recent backup every rule with a 5-minute window would be blind for the whole restore, and each restore would raise `PanedbRuleEvaluationIncomplete`.
- **Also fixed:** `findReadAge` called `GetMaxInputAge`, which was nil for alert rules. A recording rule over `ALERTS` made it panic for a deletion of that alert's inputs.
- **Tests:** `TestRestoreOfAnOldBackupHoldsTheNamesWhoseWindowsReachIt`, `TestBackupFollowsADeletionThroughAnAlertRule`, and the scenarios of `testdata/restores.txt` in `internal/rules/alerting`.
- **Cost:** An alert whose window reaches the backup pages only after the restore. A firing of it that ends over a lateness window before that is not notified. For one lateness window, such a rule reads all its unsettled steps at each pane. Every restore by samples decodes its pages once more, for their labels, and fences writes once. Not measured.
- **A fixed `@` time** was first left out, since such a selector has no overdue series. A rule that read a backup only so paged from a part of it. Now all its steps wait, if the selector's window begins before the backup's newest sample; see the last two scenarios of `restores.txt`.
