# One dead node and one restart

**Problem.** Under I1 a restarted replica waits for every other voter. With one of three nodes dead, any restart stopped the cluster until an operator forced a removal.

| Option | Outcome |
|---|---|
| Wait only for a majority | Loses an entry that only the dead node and the old disk's lost suffix held |
| Let a disk prove that it is current, by inode, change time or boot ID | A block-level snapshot passes the proof |
| Remove the dead voter | Its return then needs a whole snapshot |
| **Demote it to a learner** | Both remaining voters hold every committed entry, so either restores the other |

**The timeout is 5 s, not the 30 s first planned.** A restart before the demotion still stops the group, so each second of timeout is exposure. The opposite risk is that a second voter fails while a returned learner catches up. That window does not depend on the timeout, and a node that returns by a restart could not have helped under I1 anyway. The cost is two log entries per group. The catalog still lists a demoted voter as a replica, so the planner and the other nodes see no change.

"Stalled" includes a follower that answers heartbeats but stores nothing. A node with a full disk cannot send a durable report, so it blocks a restart as a dead one does.

**Not solved:** a node that dies during or just before the restart, such as one that does not return from a power failure of all three. The survivors then see exactly what they would see if one of them had an old disk.

## The simulator

The rule that withholds a removed voter's acknowledgements was extended to a demoted one before the first run, since I1 no longer reads its log either. No history failed.

| History, 30,000 seeds each | Demotions | Disk rollbacks |
|---|---|---|
| The existing fault mix | 5,649 | 202,476 |
| The same, demoting at the first stalled check, because few faults last 5 s | 265,222 | 196,844 |
| One voter stays dead; the others restart six times, with disks from before and after; no operator | 30,000 | 120,056 |

Without demotion, all 50 default seeds of the last history fail.

## Full disks on followers

A leader whose two followers had full disks heard their heartbeats, and reported that it was serving. The watermark stayed current, and after 10 minutes the backlog was refused. Reporting each follower's disk state would cover only that cause. Every partition commits a barrier every 2 s, so the coordinator now takes 5 s without one as not serving, whatever the cause.

Five processes, two of them on full disks for 11 minutes, refused no sample afterwards, and `panedb status` exited 1 meanwhile. That was run once with two metadata voters among the full nodes, and once with none.

## A graceful stop just after a death

A node that stops now first asks the voters of its groups, and has the leaders demote those that do not answer. `TestRestartJustAfterAnotherNodeDiesNeedsNoForcedRemoval` covers it.

A crash, or a death after the stop, has no sound remedy. Let B run throughout, A restart and C stay dead. B sees the same if it was cut off, A and C went on without it, and A then came back with an old disk. A token that A leaves with one witness at its stop would prove its disk, but only if that witness is the survivor; it was not built.

A forced recovery can lose entries that tiles already reflect. It therefore always raises the term by at least 65,536, and each replica invalidates derived results at the first entry after such a jump.

The leader no longer decides alone; see partial-failures.md.
