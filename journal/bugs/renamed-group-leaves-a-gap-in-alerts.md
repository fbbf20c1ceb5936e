# A group that was renamed through the ruler API left a gap in `ALERTS`

- **Found by:** a model's independent test.
- **How it showed:** A group with `interval: 1m` was posted under a new name, ran one step, and the original was deleted. The alert fired throughout, but `ALERTS` lacked it until the next step, and a rule with `unless ALERTS` paged.
- **Cause:** The final step of the removed rule wrote a stale marker between two steps of its equal rule. A value replaced such a marker only at a step of both. So any end of an equal alert with a shorter interval left the same gap.
- **Fix:** An end that lies between two steps of a rule with an equal, active alert is written as that alert's value.
- **Tests:** "the removal of a rule leaves the ALERTS of its copy between two steps" and the scenario after it, in `internal/rules/alerting/testdata/reloads.txt`.
- **Cost:** One sample of `ALERTS` off the grid of the continuing rule. If that rule's last step is still held, and then ends the alert, the sample stays for the lookback.
- **Also seen:** Some such moves [sent an end, and the start again](moved-group-sends-an-end-and-a-start.md).
