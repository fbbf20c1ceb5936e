# A sender whose retries meet short outages for over 9 minutes loses samples (open)

- **Found by:** a model's independent review of the [documented limits](../watermark-limits.md), and then shown in the simulator.
- **How it showed:** the cluster is down for 3 s of every 31, and each retry of one sender meets an outage. After 12 minutes its oldest samples get `sample-too-late`. A retry that gets a 503 is recorded and protected, so this needs retries that reach no node.
- **Cause:** recurring faults protect a silent producer for 9 minutes, [so that a dead one does not stop the watermark](crash-loop-holds-watermark.md).
- **Test:** `TestSenderWhoseRetriesMeetShortOutagesForOverNineMinutesIsRefused` is an expected failure.

## Attempts

Each history lasts 30 minutes. The last column has no delayed sender: one host has died, and one partition is down for 3 s in each minute, as when a node keeps restarting.

| Tracker | The sender is refused | Highest age of the watermark | The same beside a dead host |
|---|---|---|---|
| Unchanged | Yes | 22 s | 20 s |
| Without `isMostlyServing` | Yes: the 9 minutes of serving time still end | 125 s | 55 s |
| Each outage also renews the holds of all earlier faults | No | 1,332 s | 1,230 s |

The second attempt keeps the samples, but stops all alerts for as long as a node keeps restarting, which A4 forbids. A long rolling restart would do the same. It also fails 17 tests of freshness, before `checkHoldEnds` ends the run.

No fix can pass `TestRepeatedShortOutagesDoNotHoldTheWatermark`, which has outages of the same kind and a host that has died: the cluster's inputs are equal until the sender returns. A barrier does not say whether an outage was one of all nodes, so a rule for only those would need a new format, and would still have to replace that test.
