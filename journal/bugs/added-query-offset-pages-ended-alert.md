# An added query offset paged an alert that had ended

- **Found by:** a model's independent tests, pacing/07 and reloads/01. The case of cluster version 1 was found by reading.
- **Showed:** After a reload raised `query_offset` to 5m, an end was resent with times in the future, and Alertmanager notified it as firing. If the rule was firing and then removed, its end was dated up to that offset in the future.
- **Cause:** `getReportedTime` added the present offset to the steps of an earlier definition.
- **Fix:** It adds the smallest offset since the revision of the step. The step's own offset would let an end precede its start once an offset is lowered. That missed the end of a removed rule, which is a millisecond after its last step and so in no revision, and cluster version 1, whose rule set has no revisions. So no offset moves a posted time past the watermark.
- **Failed attempt:** Bounding the whole time by the watermark, which a node forgets after a pause: the end would be in 1970.
- **Test:** `TestAddedQueryOffsetKeepsTheTimesOfEarlierSteps`, `TestAddedQueryOffsetDatesNoEndInTheFuture`.
- **Cost:** In those two cases the times of a resend follow the watermark until the offset has passed. One pass over the rule's revisions for each reported time; not measured.
