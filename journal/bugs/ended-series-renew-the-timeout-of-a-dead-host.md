# Ended series renewed the timeout of a dead host

- **Found by:** a model's independent test.
- **How it showed:** A host on which a pod had ended every 30 s died. `absent_over_time()` paged after 617 s in place of 90.
- **Cause:** The series that have ended are overdue with their producer, and so were counted in its gap. Each left the gap when its stale marker left the lateness window, and the tracker took any change of a gap's count for a late sample.
- **Fix:** A gap says how many of its series have ended. Only the count of the others renews its timeout, and that changes only with a sample. An ended series that returns moves to a later gap, which has a timeout of its own.
- **Rejected:** Ignoring every decrease of the count: the first part of a backlog would then not make an alert wait for the rest. Counting the ended series of a producer as one: the timeout would still restart when the last one leaves, and the tolerance would weigh them wrongly.
- **Test:** "ended series that leave the lateness window do not renew the timeout of a dead host" in `internal/rules/alerting/testdata/returning.txt`.
- **Cost:** The reply of `summary.gaps` has the count, from cluster version 6 on.
