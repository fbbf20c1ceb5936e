# A deletion changed the past of alerts

- **Found by:** a model's independent test, against Prometheus's rule engine. Release 7a90b46 applied each step once, and did not have it.
- **Showed as:** 10 s after the last minutes of a running job were deleted, `absent(up)` paged for those minutes. A firing alert with `for: 2m` resolved, and was pending again.
- **Cause:** A deletion counted as a change of the samples, as a late sample does, so the whole lateness window was evaluated again.
- **Fix:** Each command that removes samples is first added to a replicated log, with its selectors and times, and afterwards gets the watermark of an epoch that shows it. A row that those selectors can reach keeps its result at the steps through that watermark. A row that was waiting for overdue inputs is not kept, because it was incomplete.

| Option | Why not |
|---|---|
| Omit deletions from the list of changes | The next late sample evaluates the same steps again, without the deleted samples |
| Settle all steps of the affected rules | Deleting one host would drop the late firings of all others, and confirm the steps that wait for them |
| Keep the samples until the steps are settled, as for recording rules | Every deletion would take 10 minutes, and `immediate=true` would keep the bug |
| List the deleted series in the partitions | Exact, but every evaluator would have to save that list for its successor |

- **Test:** `internal/rules/alerting/testdata/deletions.txt`.
- **Cost:** With alert rules, a deletion takes two more commits and three more epochs.

## That fix hid late firings

- **Found by:** a model's review of the stated limits, and its independent test.
- **Showed as:** After the deletion of a test job, a late sample of another service revealed a firing of `sum by (service)`. It was never notified (A2). A node that took the rule over also kept the incomplete result of a row that was waiting, and paged it.
- **Cause:** Only the labels that reach the rows restricted a deletion, so one by `job` kept every row.
- **Fix:** The epoch before a deletion stays readable for `--epoch-retention`, and the log entry now has its watermark. So any evaluator can ask which groups had a deleted series at which steps, and nothing has to be saved. All other rows follow their late samples. A row that has lost series still takes a firing that they reveal, if the loss can only have removed it: whole series under `max`, `count`, no aggregation, or a `sum` without a negative deleted value, and a lower bound. Rows that the saved state has as held are not kept.
- **Rejected:** Comparing the results just before and after the deletion. Both can lack a row that the late samples then give only because of the deletion, as in `sum(load) < 3`. Evaluating with the deleted samples of the old epoch is exact, but gathers all raw inputs of the rule at every revision.
- **Tests:** The last four scenarios of `deletions.txt`.
- **Cost:** One query over the deleted series for each selector and deletion, of at most 5 s. One optional field in the log, from cluster version 7.
- **What remains:** A row of an average, a ratio or an upper bound that has itself lost samples ignores late ones for the steps before the deletion, unless it was waiting. Its result with both no longer exists in any epoch. `known.txt` has the expected failure. Every row that the selectors can reach is treated so if that query fails or has over 16,384 groups, or if the deletion has only a part of a step's window.

A node of 7a90b46 logs no deletion, so before cluster version 3 one shows only as a change of a whole metric. The confirmed steps of the rules that read it then become final,
as they are in that release. That is saved with the alerts. Logging the deletion after the fact was rejected: it adds a commit to the path of a page, and knows no selector either.
