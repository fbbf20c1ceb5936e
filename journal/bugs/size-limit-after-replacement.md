# Replacing a dead node deleted a third of the history

- **Found by:** a model's independent test, known-core/16.
- **Showed as:** three of four nodes took over the replicas of the fourth, passed `--retention-size`, and expired 36% of the samples for good.
- **Cause:** the limit treated a temporary surplus of replicas as growth.
- **Fix:** a node raises its limit in proportion to the replicas that it has gained in the last hour, or holds for an unreachable member. Suspending the limit was rejected, because a member that stays down would fill the disks. Refusing the repair would leave two copies.
- **Test:** `TestReplicasOfAMissingMemberDoNotCountTowardTheSizeLimit`.
- **Cost:** the files can exceed the limit by that proportion, a third with four nodes.

## After a restart

A model's independent test, ledger/01, restarted a node that held replicas for an unreachable member, and lost 15% of the history. The first measurement compared the bytes on disk with the replica count of the saved catalog, which is from before the moves. Now the count is that on disk, no cutoff is computed before a coordinator has confirmed the catalog, and the file `size-limit-base` keeps the node's usual count. `TestRestartWithSurplusReplicasExpiresNothing` shows it.

## The hour of a surplus

Leads of a model's independent tests `changes` and `ledger`, and a reading of the code, showed three faults of the one saved count. A joining node saved 0, so it had no limit for an hour. Each restart renewed the hour, so hourly restarts kept the limit raised. And a second gain had only the rest of the first one's hour, so a drain 55 minutes after a balancing move expired history after 5.

The base is now the lowest count of the node's last hour of running, and the file keeps those counts with their ages. For its first hour, an empty node counts as holding an even share. `TestEachGainOfReplicasRaisesTheSizeLimitForOneHour` and `TestSizeLimitAppliesToAJoiningNode` show it; none of the three was run on processes. Cost: one small file write every 5 s during such an hour.

Not changed: balancing tolerates a difference of 8% of the mean load, so a node near its limit can keep a replica more than before and pass it. Its files then do exceed the limit, and a lasting exemption would let nodes with many replicas fill their disks.

## A large partition

- **Found by:** a model's independent test. Two of 12 partitions held most samples, no node had both, and all six nodes were at 71% of the limit. One node died and was replaced.
- **Showed as:** 288,000 of 1,152,000 samples expired for good.
- **Cause:** the proportion counted replicas. The node that gained the other large partition doubled its bytes, and raised its limit by a sixth. A gain that replaced a smaller replica raised nothing.
- **Fix:** `size-limit-base` also has the order in which the replicas were gained. The limit applies to the bytes of the oldest ones, as many as the base count, and never to a gain of the last hour.
- **Rejected:** taking the largest replicas for the surplus, which needs no state. A node with one large partition would then have no limit in practice after gaining a small one.
- **Test:** `TestSizeLimitRisesByTheBytesOfAGainedReplica`.
- **Cost:** the files can exceed the limit by the gained bytes. The file has one more JSON field, which earlier releases ignore.

## A lasting surplus

- **Found by:** a model's reading of the code; see "Not changed" above.
- **Showed as:** in the planner's simulation, with six nodes of which the fullest had 97% of the limit, 118 of 1,500 replacements left a node over it, by up to 17%. Its history then expires after an hour.
- **Cause:** the planner balanced the sum of load and size, within a tolerance, and did not know the limit.
- **Fix:** balancing fills no node beyond both 70% of the limit and the fullest node, or beyond the limit. A node over it gives a replica away, or swaps one for a smaller one, if that gains 2% of the limit.
- **Rejected:** each node's own limit in its registration. A coordinator of an earlier release would drop the field, and the node would register for ever. The planner takes the coordinator's limit for all.
- **Failed:** a least gain of 0.5% instead of 2%. It made 13% more moves, and left the same 2 of the 1,500 over the limit.
- **Left:** those 2, by up to 1.3%, where no move or swap between two nodes helps. From 90% there are none, against 11; from 100% there are 19, by up to 4.4%, against 419. `TestReplacementCanNeedMoreThanASwapToFitTheSizeLimit` shows one.
- **Test:** `TestBalancingLeavesNoNodeOverTheSizeLimit`, `TestReplacementLeavesNoNodeOverTheSizeLimit`.
- **Cost:** 12% more moves in those replacements. Above 70% of the limit, nodes with equal bytes no longer exchange replicas for their load.
