# Series that returned were not checked against the series limits

- **Found by:** a model's independent test, limits/18.
- **Showed as:** 4,500 active series under a limit of 1,000, after sets of series had ended in turn and then all returned.
- **Cause:** only series that the index lacked were admitted through the quota.
- **Fix:** for an inactive series, the leader or the resolving follower reads its last hour. If that is empty or ends with a stale marker, new samples go through the quota. Treating every inactive series as new was rejected: it would refuse resends of saved samples, and senders with intervals over 2 minutes.
- **Tests:** `TestSeriesThatReturnAfterAStaleMarkerCountTowardTheLimit`, `TestSeriesOfASlowSenderAreNotRefusedAtTheLimit`.
- **Cost:** one bit test per sample, and two short reads per inactive series. Not measured. Series that pause for under an hour without a marker can still exceed the limit.
