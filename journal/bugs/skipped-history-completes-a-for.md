# A `for` completed across the skipped steps of a history load

- **Found by:** a model's independent test.
- **How it showed:** A sender delivered 40 minutes of backlog to a new cluster, which was then restored. `load > 0` with `for: 6m` had held twice for 4 minutes, 18 minutes apart, and paged.
- **Cause:** A rule skips to the last 41 steps of history when the watermark jumps. Only the skip of a [slow load](slow-history-restarts-a-lasting-alert.md) ended pending alerts, so an alert that was pending at both ends of any other fired at once. The same held for steps that are over 24 hours old.
- **Fix:** Every skip ends the pending alerts. As in a slow load, a rule with such alerts first evaluates 41 steps, so that a lasting alert keeps its start.
- **Tests:** `TestSkippedHistoryCompletesNoFor` and `TestSkippedHistoryCompletesNoLongFor`.
- **Cost:** Up to 41 more steps in a history load. A `for` of over 41 steps starts again after a skip, as it would in a Prometheus that loaded the rule then.
