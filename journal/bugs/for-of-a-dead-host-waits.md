# The `for` of a dead host waited for the lateness window

- **Found by:** a model's review of the stated limits, and its independent test.
- **How it showed:** A host overheated and died while its alert was pending. It paged after 10 minutes, although silent inputs may hold a start for only 90 s (A2).
- **Cause:** `WaitIfRepeating` kept the last samples of silent inputs from completing a `for`, [by choice](limits-of-waiting.md#two-choices).
- **Fix:** It holds only a firing alert. The special case for pending alerts whose value changes is deleted.
- **Test:** "last samples start an alert, and complete a for after 90 s of silence" and "a pending alert of an ended producer fires with its true time" in `internal/rules/alerting/testdata/waiting.txt`. Both had asserted the wait.
- **Cost:** A site that is cut off for over 90 s pages for its pending alerts, as in Prometheus. Its backlog ends those that it disproves.
