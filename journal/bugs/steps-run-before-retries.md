# A step ran without the samples that a fault had delayed

- **Found by:** a model's independent test, rules/16, rules/20, rules/27, record/03, record/04, known-rules/03, known-rules/04 and known-rules/21; KB11, KB20.
- **How it showed:** After an outage, an alert was never sent if its series or producer had first appeared meanwhile. A paused node that stopped one shard of a sender made alerts resolve or go missing. A crash, or 503 for write memory, fired `absent()` and fleet sums. Every sample was saved.
- **Cause:** Missing evidence counted as completeness. A step waited only for producers that already had a series of its selector, only for 90 s of the clock, and a refused write was no fault.
- **Fix:** Each epoch states the latest fault. Every step from its start waits out the senders' backoff, for at most 90 s of serving time. After that, a rule whose rows each read one producer defers that producer's steps. Other rules wait for their delayed producers while the fault explains the lag, and for further producers while their backlog shrinks.
- **Failed attempt:** "Make alert steps wait for samples that are on their way" let any delayed producer hold every rule that its matchers allowed. It was undone because `TestPromisesHoldUnderFaults` failed on an overloaded machine. Each fault restarts the timeouts of a producer's gaps, so under recurring faults one ordinary late scrape held all rules, for up to 9 minutes. In simulation, with a fault every 15 s for 6 minutes, rules that did not read the producer were 327 s late; now at most 120 s. One 503 every 70 s also counted as one long fault: 87 s of delay, now 33 s. The failure itself did not recur in two further runs of that attempt, one of them on two cores. Its `rule-health` failure was probably [a race in the test](fault-test-verdict-race.md).
- **Test:** `TestFaultsChangeNoNotification`, `TestRepeatedFaultsKeepWaitsBounded`, `TestBriefFaultsHoldStepsBriefly`, `TestFaultyProducerExtendsNoWaitOfOtherAlerts`, `TestAggregateWaitsOnlyForTheLagThatAFaultExplains`, `TestAggregateWaitsForANewSeriesInALongBacklog`, `TestDefersExactly`.
- **Cost:** A fault delays all alerts that read samples; [rule-completeness.md](../rule-completeness.md#retries-after-a-fault) has the options and the delays. At cluster version 1 no fault is published, and steps wait only for known producers.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
