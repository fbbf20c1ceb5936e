# An added query offset paged an alert that had ended

- **Found by:** a model's independent test, pacing/07.
- **Showed:** After a reload raised `query_offset` to 5m, an end was resent with times in the future, and Alertmanager notified it as firing.
- **Cause:** `getReportedTime` added the present offset to the steps of an earlier definition.
- **Fix:** It adds the smallest offset since the revision of the step. The step's own offset would let an end precede its start once an offset is lowered.
- **Still open, by reading:** The rule set has no revisions at cluster version 1, and a further reload removes those older than `revisionLifetime`. The present offset then applies.
- **Test:** `TestAddedQueryOffsetKeepsTheTimesOfEarlierSteps`.
- **Cost:** One pass over the rule's revisions for each reported time; not measured.
