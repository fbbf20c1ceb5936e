# Retention ignored a node that was down

- **Found by:** a model's independent tests, keeping/01, keeping/21, record/02 and membership/01.
- **Showed as:** the node with the longest `--retention` was killed or paused for seconds, and the history beyond the other nodes' value was deleted.
- **Cause:** the coordinator took the maximum over the reports of its own term. A member without a report counted as 0.
- **Fix:** each epoch commits the retention. A member without a report counts with that value. While there is none, as before cluster version 2, nothing expires by age until every member has reported.
- **Test:** `TestRetentionOfAnUnreachableMemberApplies`.
- **Cost:** a member that is down blocks a shorter retention until it returns or is removed. During an upgrade, a coordinator of the old release still has the bug.
