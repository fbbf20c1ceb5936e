# No rule waited for the senders of a stopping node

- **Found by:** a model's independent test, quorum/01.
- **Showed as:** A node got SIGTERM during a long request, and refused connections for 35 s. An aggregate fired falsely, because it lacked a sender whose only URL was that node.
- **Cause:** The node had closed its listener but still answered the coordinator, so it neither counted a 503 nor was unreachable. The fault began only at its exit.
- **Fix:** From 2 s after the start of a stop until its exit, a node reports a refused write in each round. That covers the handover too. Like other refusals, it needs cluster version 2.
- **Test:** `TestStoppingNodeReportsAFaultWhileARequestRuns`. With three processes, the false alert appeared without the fix and not with it.
- **Cost:** Alerts wait during a stop that takes over 2 s, within the limit of 90 s for each step.
