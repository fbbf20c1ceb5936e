# A removed rule kept firing for a dead host

- **Found by:** a model's independent test.
- **How it showed:** The host of a firing alert died, and its group was deleted. The alert was resent for another 510 s, while `/api/v1/alerts` was empty. An edit that excluded the host had the same effect.
- **Cause:** Silent inputs held the alert's earlier steps for the lateness window, and steps are confirmed in order, so the step of the removal was not reached.
- **Fix:** Silent inputs of earlier steps hold nothing once the rule is removed, or its newest steps await no input of that row. Inputs that are within their timeout still hold it.
- **Test:** "the removal of a rule ends the alert of a dead host at once" and the scenario after it, in `internal/rules/alerting/testdata/reloads.txt`.
