# Restarts, or one refused sender, held all alert steps beyond 90 s of serving time

- **Found by:** a model's independent test, steps/06 and delays/05; the refused sender by a review of the code. Both came with [the wait for retries](steps-run-before-retries.md).
- **How it showed:** Six restarts of 3 s, 60 s apart, delayed a page by 321 s.
- **Cause:** An epoch stated only the end of the last outage, so a restarted node took the whole run of faults for one. A request that was refused for 100 s was an outage too.
- **Fix:** An epoch lists the last 8 outages. A refused sender counts only while most producers lag. **Still open:** a full list merges its two oldest outages with the serving time between them. A node that was killed after each 9 s of readiness paged only after the last restart, at 327 s, and raised no alert of its own (delays/05; the cause is from reading). No fix was attempted.
- **Test:** `TestRepeatedFaultsKeepWaitsBounded`, `TestOutagesOfEarlierCoordinatorsStayPublished`, `TestBlockedSenderIsAPublishedOutageOnlyIfMostProducersLag`; `delays/05` in test/known is the expected failure.
- **Cost:** 16 more integers in each epoch during a fault, at cluster version 2. An outage counts from the epoch before it, which adds up to a pane. With over 8 outages in 90 s of serving time, only the lateness window bounds the wait.
