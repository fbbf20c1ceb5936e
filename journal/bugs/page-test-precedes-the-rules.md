# A new cluster was ready before it had its rules

- **Found by:** a model, in a run of test/ui on overloaded cores, and a model's independent review of the repaired test.
- **Showed as:** `TestRefreshBetweenPressAndReleaseKeepsTheClick` timed out on a page with "No rule is loaded", since the rules took 6 s to commit.
- **Wrong guess:** That only the test was wrong. It now waits for the rules. But with a delay of 7 s patched into the node, the review got an empty 200 for a recorded name, and a rule that started after a client's samples: 16 of 21 points.
- **Cause:** Readiness did not depend on the first rule set.
- **Fix:** A node with rule files is not ready until the cluster has a rule set, or its own first attempt to publish one has ended. So rules that the cluster refuses keep no node out of service.
- **Not changed:** A node takes writes and queries before it is ready.
- **Test:** `TestNodeWithRuleFilesIsReadyOnlyOnceTheClusterHasRules`.
- **Cost:** A new cluster with rules is ready once they have committed.
