# Replacing a dead node deleted a third of the history

- **Found by:** a model's independent test, known-core/16.
- **Showed as:** three of four nodes took over the replicas of the fourth, passed `--retention-size`, and expired 36% of the samples for good.
- **Cause:** the limit treated a temporary surplus of replicas as growth.
- **Fix:** a node raises its limit in proportion to the replicas that it has gained in the last hour, or holds for an unreachable member. Suspending the limit was rejected, because a member that stays down would fill the disks. Refusing the repair would leave two copies.
- **Test:** `TestReplicasOfAMissingMemberDoNotCountTowardTheSizeLimit`.
- **Cost:** the files can exceed the limit by that proportion, a third with four nodes. The proportion counts replicas, so gaining a partition far larger than the others can still shorten retention.

## After a restart

A model's independent test, ledger/01, restarted a node that held replicas for an unreachable member, and lost 15% of the history. The first measurement compared the bytes on disk with the replica count of the saved catalog, which is from before the moves. Now the count is that on disk, no cutoff is computed before a coordinator has confirmed the catalog, and the file `size-limit-base` keeps the node's usual count. Each restart gives surplus replicas another hour. `TestRestartWithSurplusReplicasExpiresNothing` shows it.
