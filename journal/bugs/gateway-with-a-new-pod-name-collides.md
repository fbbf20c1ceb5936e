# A gateway with a new pod name collided with its own streams

- **Found by** a model's independent test, from reading. No release has this bug.
- **How it showed:** Gateways add their `host.name` and `k8s.pod.name` to what they forward. Rules turn the first into the replica label, and remove both and `otel_resource_hash`. After a restart with a new pod name, a gateway's counters got `otlp-collision` for 5 minutes.
- **Cause:** Release 4df59eb ignored all labels that are removed beside such a rule, which [merged the counters of two pods](successors-of-merged-streams-are-misjudged.md). Its fix ignored only the hash. A forwarded stream keeps its start time, so it did not count as a successor.
- **Fix:** Beside such a rule, a removed `k8s_pod_name` is ignored too if the series keeps `instance`, which OpenTelemetry defines as unique for each producer.
- **Rejected:** Equal start times do not show one stream, since two pods can have them. An immediate takeover gives concurrent pods a false counter reset.
- **Test:** `TestGatewayWithANewPodNameContinuesTheStreamsOfAnInstance`.

**Still open.** Nothing in a request says whether its pod is the producer or the gateway.

- Without `instance`, or with another removed label that changes, the restart still costs 5 minutes (`TestGatewayWithANewPodNameCollidesWithoutAnInstance`). Release 4df59eb accepted it.
- Beside such rules, pods that share an `instance` merge silently, as in release 4df59eb (`TestReplicaRuleMergesPodsWithOneInstance`). This is the cost of the fix.
