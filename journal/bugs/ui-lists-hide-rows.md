# Lists of the UI hid rows without saying so (partly open)

**Found by** a model's independent test, ui/02 and ui/03.

**Symptom.** A late host was missing behind 600 stopped ones. Cut lists claimed to be complete, and Placement counted only the nodes that answered.

**Cause.** The API kept the 500 producers furthest behind, and the UI ignored the limits of its calls.

**Fix.** Half of the listed producers are chosen by the delay of their last write. A list at its limit says so, the limits are ten times as high, and Placement names the missing nodes.

**Test.** `TestDelayedProducerIsListedAmongManyThatHaveStopped`, `TestListsSayWhatTheyOmitAndSurviveRefreshes`, `TestPagesDoNotShowFailedNodesAsHealthy`.

**Cost.** Larger status replies.

A later independent test (consumers) found that Query costs did not say that its lists end at 200 rows. It now does. That test also left one small fault open, with no expected failure: the reason "it has not repeated" can stand beside a rate of reads.
