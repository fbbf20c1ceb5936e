# The fault test judged the nodes' own alert at a later event than it had waited for

- **Found by:** a run of `TestPromisesHoldUnderFaults` with all its clusters on two cores.
- **How it showed:** `rule-health` failed after 2 of the 3 minutes that the test waits for that alert to end.
- **Cause:** The wait inspected the checker, and the verdict then joined the end of the checker's queue. A notification between the two failed the run. Its description was not kept. In the next run such alerts named the test's failing rule, whose steps a rule that waits after a fault reaches late.
- **Fix:** The verdict is taken at the inspection that ends the wait. The log now has the alert's description and, at a timeout, each rule's `lastError`.
- **Test:** `TestPromisesHoldUnderFaults`, with unchanged limits.
- **Cost:** None.
