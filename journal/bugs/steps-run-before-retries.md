# A step ran without the samples that a fault had delayed

- **Found by:** a model's independent test, rules/16, rules/20, rules/27, record/03, record/04, known-rules/03, known-rules/04 and known-rules/21; KB11.
- **How it showed:** After an outage, an alert was never sent if its series or producer had first appeared meanwhile. A paused node that stopped one shard of a sender made alerts resolve or go missing. A crash, or 503 for write memory, fired `absent()` and fleet sums. Every sample was saved.
- **Cause:** Missing evidence counted as completeness. A step waited only for producers that already had a series of its selector, only for 90 s of the clock, and a refused write was no fault.
- **Fix:** Each epoch states the latest fault. Every step from its start waits out the senders' backoff, for at most 90 s of serving time. After that, a producer that fell behind during the fault holds every rule whose matchers allow it, until it catches up or is silent. The first attempt restarted a step's 90 s at each outage; see [rule-completeness.md](../rule-completeness.md).
- **Test:** `TestFaultsChangeNoNotification`, `TestRepeatedFaultsKeepWaitsBounded`, `TestBriefFaultHoldsStepsBriefly`.
- **Cost:** A fault delays all alerts that read samples. From a step to its notification on 3 nodes, in one run: 0.3 s without a fault, up to 29 s after a node's restart of 1 s, and up to 89 s after a kill. Both were back at 0.3 s within 2 minutes. At cluster version 1 no fault is published, and steps wait only for known producers.
