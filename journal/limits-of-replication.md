# Limits of replication

Each case has two histories that give the running nodes the same disks and the same messages, and that demand different results. A node knows only its disk, its clock and its messages. An old disk is a block-level copy, so no inode number or change time reveals it, and an idle or stopped period explains any gap of the clock.

## An old copy of a single node

1. The node stops at time t. It starts again later.
2. Its disk is copied at t. It runs, acknowledges sample e, and stops. It starts from the copy at the same later time.

History 1 demands service, and history 2 forbids an answer without e. `TestSingleNodeServesFromAnOldCopyOfItsDirectory`. A model that did not write this proof checked it.

Damage to the end of that node's log was once counted as part of this limit. It is none: a second fsync tells it from a torn write (bugs/lost-end-of-log.md).

## Two old or lost disks of one group

1. All three nodes stop at t, and start again later.
2. The disks of A and B are copied at t. While C stays down, A and B acknowledge e, as a majority must. Both are restored from the copies, and all three start.

No byte of e is left, and no node can tell that it existed. `TestTwoOldDisksLoseASample`. If A and B are destroyed instead, C cannot tell whether they had acknowledged anything without it. It waits, and a forced removal is the operator's decision to continue; the command first says what can be lost. `TestForcedRemovalOfAMajorityLosesASample`. A model that did not write this proof checked it. It assumes that only the group's three nodes store e.

## A restart beside a voter that has just died, on three nodes

This includes a power loss from which one node does not return.

1. At t, C dies and A crashes. A restarts with its current disk.
2. At t, A's disk is copied, and A and C are cut off from all other nodes. They are a majority, and acknowledge e. C dies, and A restarts from the copy.

Resuming in history 1 loses e to one old disk in history 2. `TestMajorityWaitsForTheNodeThatMissesTheReturnFromAPowerLoss` runs history 2. A model that did not write this proof checked it.

Once A and B have agreed that C is dead, history 2 is impossible from later copies, and B exposes an earlier copy. That agreement is the demotion.

**This proof needs the three nodes to be the whole cluster**, although it first claimed any size. Among more nodes, A and C are no majority, and no promise makes them acknowledge e. A system could acknowledge without B only after a majority of the cluster has recorded that B is behind. That record tells the histories apart: without it, B has every entry, and the group can resume. That is not built, and remains a known issue.

## A second failure before a returned node votes again, on three nodes

A has been dead for long. B and C run.

1. C restarts with its current disk, and A stays dead. B and C are promised to resume.
2. B is cut off, which A and C cannot tell from its death. A returns, and A and C acknowledge e. A dies, and C restarts with its disk from before e.

B and C see the same in both, so they resume in history 2 too, and e is lost. Hence A and C may not acknowledge it. A system can serve in history 1 or in the first half of history 2, not in both. panedb serves in history 1, because a dead node can be away for days. `TestDemotedReplicaDoesNotStandInForAVoter`.

**This proof needs the three nodes to be the whole cluster.** In a larger one, A and C could first record the change in a metadata group that still has a majority, and a restart of two voters could consult it. That is not built, and remains a known issue.

## What a fix on more nodes would cost

Neither case is a limit there, and both were left open after a design on paper.

- **The returned node.** The catalog would record that A stands in for B at one membership version. Every restart of a group with a demoted voter must then have either A's report or a current catalog without that record, so it would depend on the metadata group. That group cannot use the rule for itself.
- **The voter that has just died.** A write could be acknowledged without the third replica only after a commit in the metadata group. Each pause of a follower would then delay writes until it is detected.
