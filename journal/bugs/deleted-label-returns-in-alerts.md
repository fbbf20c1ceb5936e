# The end of an alert stored a deleted label again

- **Found by:** a model's independent test. An alert fired for a series with a leaked label, which was deleted with `immediate=true`.
- **Showed as:** after the 204, the label values, the series API and exports had it again, in `ALERTS` and `ALERTS_FOR_STATE`.
- **Cause:** the next step ended the alert, and wrote its stale markers into the series that the deletion had removed.
- **Fix:** a stale marker that a recent deletion can have reached is written only if its series still has a sample within the lookback. Otherwise it has no effect on any query.
- **Rejected:** omitting every point through the deletion's watermark. A step that was waiting for a backlog then lacks its points.
- **Still there:** the point of a step that was evaluated just before the deletion and is written after it, those of an alert that [goes on firing](alert-outlasts-a-deletion.md), and the `instance` of a silent producer in the status, for a day.
- **Test:** `TestEndOfAnAlertDoesNotBringADeletedSeriesBack`.
- **Cost:** one epoch and one search for each 500 such markers.
