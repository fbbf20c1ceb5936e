# Series that returned were not checked against the series limits

- **Found by:** a model's independent test, limits/18.
- **Showed as:** 4,500 active series under a limit of 1,000, after sets of series had ended in turn and then all returned.
- **Cause:** only series that the index lacked were admitted through the quota.
- **Fix:** for an inactive series, the leader or the resolving follower reads its last hour. If that is empty or ends with a stale marker, new samples go through the quota. Treating every inactive series as new was rejected: it would refuse resends of saved samples, and senders with intervals over 2 minutes.
- **Tests:** `TestSeriesThatReturnAfterAStaleMarkerCountTowardTheLimit`, `TestSeriesOfASlowSenderAreNotRefusedAtTheLimit`.
- **Cost:** one bit test per sample, and two short reads per inactive series. Not measured.

Series that paused for under an hour with no marker still let a job reach 20 times its limit (a model's independent test, senders/04). They now go through the quota of their own job, unless the gap is at most twice an earlier one (`TestPausedSeriesCountTowardTheLimitOfTheirJob`). Checking each partition by itself, outside the quota, still let a job with many instances pass (streams/02; `TestPausedSeriesOfManyPartitionsShareTheLimitOfTheirJob`). Their claims were then not verified, so three leaders used the same free capacity (registry/09; `TestClaimOfPausedSeriesIsVerifiedAgainstItsGroup`). They now get a command of their own, before the new series of their write, which is verified against the job's limit. They still continue on a node that another job has filled, since senders' data ranks above an exact limit.

Skipping the search far from the limits brought the bug back for one route: a follower judged by its own room, and its leader does not examine a resolved command. With a leader's limit of 10, 15 series became active (`TestFollowerWithRoomAdmitsNoReturningSeriesOverTheLeadersLimit`). Each response of a leader now says whether it has room, and a follower searches unless a report of the last 30 s says so. Comparing the partitions of the two nodes was rejected, because the default limits follow each node's memory. Before cluster version 6, followers always search.
