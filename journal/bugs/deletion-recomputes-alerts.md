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
- **Cost:** With alert rules, a deletion takes two more commits and three more epochs. A kept row ignores later late samples at those steps: a deletion by `job` keeps every row of a `sum by (service)` over that metric. An evaluator that takes a rule over after the deletion does not know which rows were waiting, and keeps those too.

A node of 7a90b46 logs no deletion, so before cluster version 3 one shows only as a change of a whole metric. The confirmed steps of the rules that read it then become final,
as they are in that release. That is saved with the alerts. Logging the deletion after the fact was rejected: it adds a commit to the path of a page, and knows no selector either.
