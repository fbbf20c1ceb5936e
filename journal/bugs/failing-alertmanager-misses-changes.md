# One of several Alertmanagers misses changes while it fails

- **Found by:** a model's independent test, connectors/11.
- **How it showed:** One of two Alertmanagers answered 503 while 4,000 alerts changed at each step. It never got some starts and ends.
- **Cause:** When the logs of changes are full, those that a working Alertmanager has are dropped. Ends were resent for 15 minutes only, so an Alertmanager that returned later kept ended alerts firing for up to an hour.
- **First fix, since removed:** After such a drop, a rule resends its last ends for the hour in which their alerts are valid, until 15 minutes after the failure. With the resent firing alerts, that Alertmanager reaches the right state, unless the ended alerts exceed their own limit or another node takes the rule over.
- **Fix:** The dropped changes are folded into their net effect for that Alertmanager: an end for each alert that it has as firing, and a start for each that fires now. A start and its end cancel, so the set is bounded. It is sent first when the Alertmanager answers, not at the next resend. Its ends are saved, and exempt from the limit of ended alerts, until it has them or has resolved them itself. A first version lost the ends that the limit had removed before the drop.
- **Limit:** It misses the firings that start and end in between, which its peers have.
- **Proof:** Take two histories that are equal until the node's storage is full. In one, the Alertmanager never returns, so the rule must continue for its peer (A4). In the other, it returns later, and would need every change. The node cannot tell them apart, so it continues. The number of different histories of changes then grows without a bound while its states are finite, so two leave it in one state, and it sends the wrong changes for one of them. A spool on disk only moves the bound. A model that did not write this proof checked it.
- **Test:** `TestAlertmanagerThatMissedChangesGetsTheirNetEffect`, which also asserts the limit; `TestNextEvaluatorSendsTheEndsThatAnAlertmanagerMissed`.
- **Cost:** After a takeover, the missed ends count toward the limit of ended alerts again.
- **It is a bug, not a limit,** by a later independent review: the proof needs all storage to be full, but the changes are dropped at a memory budget, while `ALERTS` still has each firing. A fix would replay them from there, without their values. `TestFailingAlertmanagerMissesTheFiringsThatEndMeanwhile` is the expected failure.
- **An attempt that failed:** Without the drop, the failing Alertmanager gets every change. But the log then exceeds its budget, and the rule waits for the working one too: in `TestFailingAlertmanagerHoldsNoRuleWhileAnotherWorks` that got 26 of 82 changes. That is worse than the bug, in which the peer has paged for every firing.
- **Not tried:** The replay from `ALERTS`. It needs a saved position for each Alertmanager, and so a new format. It would have an effect: Alertmanager 0.25 paged all 40 alerts whose start and end were posted with their true times, 8 minutes after that end.
