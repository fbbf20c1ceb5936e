# Roles kept groups out of a small zone

**Found by** a model's independent property test of the planner, with nodes that join new zones.

**Shows as:** two to four nodes of a third zone join 62 nodes in two zones. One zone keeps three of the five metadata voters, so its failure stops the cluster. Readiness and `panedb status` wait for that spread, which never happens. With two small zones, partitions stayed unspread too.

**Cause.** Owners are taken from each zone in turn, so all nodes of a small zone become owners, and an owner could not join the metadata group. A partition could not move if its most loaded surplus member was its only leader candidate. The earlier property test missed both, because its roles existed before its zones did.

**Fix.** For the metadata group, a role only orders the nodes of equally used zones. The surplus member of a zone is a dedicated one if there is one, so a leader candidate remains. A limit on owners per zone would have left the same bug for gateways, which the clients choose.

**Test.** `TestSmallZoneOfOwnersGetsAMetadataVoter` and `TestGroupsAreSpreadAfterJoinsDrainsAndFailures`. The second failed within 10 cases, also with only the first change, and passes 20,000 with both.
