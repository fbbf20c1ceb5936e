# Restarts, or one refused sender, held all alert steps beyond 90 s of serving time

- **Found by:** a model's independent test, steps/06 and delays/05; the refused sender by a review of the code. Both came with [the wait for retries](steps-run-before-retries.md).
- **How it showed:** Six restarts of 3 s, 60 s apart, delayed a page by 321 s.
- **Cause:** An epoch stated only the end of the last outage, so a restarted node took the whole run of faults for one. A request that was refused for 100 s was an outage too.
- **Fix:** An epoch lists the last 8 outages. A refused sender counts only while most producers lag. A full list drops an outage that 90 s of serving time have followed, or adds the length of one to its neighbor.
  - Failed: merging the two oldest with the serving time between them. A node that was killed after each 9 s of readiness paged only after the last restart, at 327 s (delays/05). It now pages after 106 s of readiness.
- **Test:** `TestRepeatedFaultsKeepWaitsBounded`, `TestOutagesOfEarlierCoordinatorsStayPublished`, `TestBlockedSenderIsAPublishedOutageOnlyIfMostProducersLag`, `TestOutageListKeepsTheRecentServingTime`.
- **Cost:** 16 more integers in each epoch during a fault, at cluster version 2. An outage counts from the epoch before it, which adds up to a pane. With over 8 outages in 90 s of serving time, the wait can be up to 30 s of serving time longer.
