# A gateway with a new pod name collided with its own streams

- **Found by** a model's independent test, from reading. Release 518354f has this bug.
- **How it showed:** Gateways add their `host.name` and `k8s.pod.name` to what they forward. Rules turn the first into the replica label, and remove both and `otel_resource_hash`. After a restart with a new pod name, a gateway's counters got `otlp-collision` for 5 minutes.
- **Cause:** Release 4df59eb ignored all labels that are removed beside such a rule, which [merged the counters of two pods](successors-of-merged-streams-are-misjudged.md). Its fix ignored only the hash. A forwarded stream keeps its start time, so it did not count as a successor.
- **Failed attempt, in release 518354f:** Ignoring a removed `k8s_pod_name` if the series keeps `instance`. That merged pods that share an `instance` silently, and helped no series without one. Nothing in a request says whether its pod is the producer or the gateway.
- **Fix:** From cluster version 8 the pod's name counts again, and a stream with the same start time [continues a series by its schedule](failed-scrape-of-a-refused-target-ends-another.md), whichever label has changed.
- **The upgrade:** At first the hash changed with the cluster version. A model's independent test showed that a retried point from before then collided with its own stream. It now changes at an event time, `otlp-pod-switch`, and is not checked for the 5 minutes after that. Backups were first thought not to need that time, but their files have the ownerships.
- **A replaced Collector** scrapes with another phase, and lost up to two scrapes, which release 518354f had saved. So a stream without a start time that differs only in that pod name takes over at once. If it is a second pod instead, the series changes its source once, and the first is refused from then on (`TestSecondPodWithoutStartTimesTakesASeriesOver`, an expected failure).
- **Overlapping pods,** found by a model's independent test: a rollout in which both pods scrape counted as a collision, so the next replacement, or the survivor of an aborted rollout, lost 5 minutes. Between such pods, a collision now ends once the owner is overdue, [without a fault](outage-gives-a-series-to-a-colliding-pod.md). That still refuses up to three scrapes, which release 518354f saved (`TestSurvivorOfOverlappingCollectorsWaitsOnlyUntilTheOtherIsOverdue`).
- **Tests:** `TestGatewayWithANewPodNameContinuesItsStreams`, `TestRelayedStreamContinuesThroughRestarts`, `TestPodSwitchRefusesNoPointOfOneStream`, `TestReplacedCollectorWithAnotherScheduleContinuesItsStreams`, `TestReplicaRuleMergesNoPodsWithOneInstance`.
- **Cost:** A stream with irregular timestamps has up to two points refused at such a change. If two gateways with one replica label forward a stream in turns, the points of one are refused (`TestGatewaysOfOneReplicaThatForwardInTurnsCollide`, likewise).
