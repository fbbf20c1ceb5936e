# An isolated evaluator made ended alerts fire again

- **Found by:** a model's independent test, faults/02 and faults/04.
- **How it showed:** After a network partition, up to 8 of 60 alerts fired again after their end, valid for an hour.
- **Cause:** Rules move 2 s after a node falls silent, and the node stopped sending after 5 s. A request that it wrote meanwhile could also wait in its kernel until the network healed.
- **Fix:** Before each request, a node reads from the state table that no other evaluator has committed; if the table does not answer within 7 s, the fence decides. Connections to Alertmanager drop data that is unacknowledged for 5 s. A request that a proxy holds back can still arrive late, since Alertmanager has no conditional write; the successor's resend of the end corrects it within a minute.
- **Test:** `TestEvaluatorResendsNothingAfterATakeover`, `TestFiringAlertsOutlastAnOutageOfTheTable`.
- **Cost:** One quorum read for each rule in a request. A receiver that reads nothing for 5 s also loses the connection, and gets a smaller request. Needs cluster version 2.
