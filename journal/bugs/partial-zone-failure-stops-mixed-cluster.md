# A partial zone failure stops a cluster that still has a node of 7a90b46 (open with two old voters)

**Found by** a model's independent run of `faultcheck --zones` with two current nodes and one of 7a90b46.

**Shows as:** under `zone-half-cut` of the old node, the healthy nodes failed their probes, one of them for the whole fault of 3 minutes. Health returned 72 s after the repair. No sample was lost, and no answer was wrong. Three nodes of 7a90b46 exceeded the limit of 10 s too. Three current nodes were interrupted for at most 4.2 s in 13 such faults.

**Cause.** Before cluster version 3 a leader demotes on its own evidence, because an old node cannot read an inquiry. The two ends of the cut link demoted each other in the groups that they led, and kept those leaderships. The slow recovery was not analyzed.

**Fix** for a group with one old voter. Upgraded voters send inquiries to each other, so they replace an old leader with impaired links, and confirm each other's demotions. That alone failed when an upgraded leader was the faulty one: its old follower cannot support a replacement, and counted as a witness. Such a leader now hands over to the old voter, and an impaired link makes no witness. In 14 faults of each of the three nodes, without kills, the longest interruption was 8.3 s; that of six half cuts was 4.3 s.

**Open** for a group with two old voters. They are a majority, and an old leader demotes on its own evidence.

**Test.** `TestLeadershipFollowsReachability`, and `TestPartialFailureStopsAGroupWhoseLeaderDemotesAlone` for the open part, in `internal/replica/consensus`. The runs' executable was a script that starts the old binary for `node-2`.
