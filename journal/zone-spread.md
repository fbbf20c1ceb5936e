# Readiness follows the spread over zones

**Problem.** A zone returned after `--replace-after`. Its nodes held nothing, so they were ready at once, and `panedb status` exited 0 because every group had three copies. 62 to 65 of 65 groups still had a majority in another zone, and stopping that zone stopped 15 to 24 partitions (a model's independent test, on nine nodes).

**Decision.** One function, `ZoneCounts.ListShortZones`, tells the planner what to move, the status what to report, and a starting node what to wait for. So readiness cannot wait for a move that the planner never makes; a property test checks that on uneven zones.

| Option | Outcome |
|---|---|
| Report any zone with a majority | Two zones would never be healthy |
| Every node waits for every group | After a restart of all nodes with one dead, none would be ready |
| **A starting node waits for the groups that its own zone should receive, if their members are reachable** | The status covers the rest. Later moves make no node unready |

**Wrong guess.** The first version called a group spread if no zone had a free node for a better placement. It failed 3 of 7 runs of `TestAnotherZoneMayStopOnceAReturnedZoneIsReady`. A move whose source is the leader passes through four voters, two of them in the source's zone, and that state counted as spread. It now counts as unspread; 18 of 18 runs pass.

**Five voters.** Zones of 7, 1 and 1 nodes would put three of five metadata voters into one zone. Such a cluster keeps three.

**Kubernetes.** It cannot order the updates of several StatefulSets, so those of `deploy/kubernetes-zones` use `OnDelete`, and a script restarts one zone at a time. They are a second directory: applied over an existing deployment, their new pod names would found a second cluster behind the same service.
