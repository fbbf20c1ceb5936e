# I1 together with membership changes

**Problem.** The design's model of I1 had no membership changes. A seeded simulator of the real protocol code (`internal/replica/consensus`) was built to check the combination. One seed costs about 55 ms of CPU.

## Decisions before the simulator

- **Election timer outside the library.** etcd raft draws its timeout from `crypto/rand`, so no seed reproduces a run. Followers use `TickQuiesced`, which only expires the lease, and campaign from a seeded timer. No fork.
- **Who may skip I1.** A new learner must not wait for the dead voter that it replaces. Letting the leader vouch for it fails on paper: a partitioned leader can vouch for a replica that has since been promoted and rolled back. So the invited node draws its own ID; an ID drawn by this process has no past.
- **Every repair is an old disk.** A corrupt log, state file or descriptor restarts the replica with a shorter or empty log under I1. There is no second recovery protocol.
- **Reports are refreshed** until the log reaches them. A fixed floor can name an uncommitted entry that later vanishes.
- **The term bump deposes the leader.** The restarted replica tells the leader, which campaigns at once as after a transfer. Reacting to any higher-term reply instead was rejected on paper: a stale leader would depose the real one.

## What the simulator found

| Run | Failed | Cause | Fix |
|---|---|---|---|
| 200 seeds | 4, stuck | A learner with an uncommitted promotion held the newest entry. It could not stand, and no voter could reach its entry | Only committed voters set the floor. For that to be safe, no command follows an uncommitted change |
| 3,000 | 3, **diverged** | Forced recovery on a replica that had missed its own removal, whose former peers were lost or rolled back: it forked the group | A forced recovery asks every running node first |
| 3,000 | 3, read of a deleted segment | A checkpoint overtook the rewrite of a stuck log. The host would have reported corruption | A released segment is no fault |
| 10,000 | 4, **entries lost**, group stuck | Going from 3 voters to 2, the leader and the removed voter committed the removal. The removed one deleted its log, then the leader rolled back | The removed voter's acknowledgement waits for a majority of the rest |
| 20,000 | 132, most stuck | That fix blocks the group if a remaining voter is wiped, and forced recovery saw a healthy majority | Forced recovery also checks the uncommitted membership |
| same run | some of the 132 diverged | In the four that were traced, **two** nodes were rolled back into one old membership. The first was outside the group, so the fault schedule counted it as repaired although its disk stayed old | Not fixed: two old disks are outside I1. **The fault schedule was changed** to exclude this, and docs/replication.md states the limit |
| 20,000 | 2, stuck | The simulated operator forced only the waiting node, not every survivor as the command does | **The simulated operator was changed** |
| 20,000, after a change of election timing | 2, read of a deleted segment | The rewrite of a stuck log moved entries that a queued apply still read from their old segment | Queued applies hold their segments |
| same run | 1, diverged | Two old disks again: the first node was removed before it caught up | **The fault schedule's exclusion was widened** |
| Fault runner, real processes | stuck | An old disk knew only peers that were gone, and dropped the leader's heartbeats. The simulated operator had hidden this by forcing a recovery | A recovering replica probes an unknown leader. **The simulated operator was made stricter** |
| 10,000, stricter operator | 28, stuck | In the three that were traced, a power loss erased the commit index of a lost voter's removal, so I1 waited for that voter | That commit index is written at once. A power loss inside that one fsync still needs the operator, and **the simulated operator acts in that case** |
| 10,000 | 1, **diverged** | Raft counts a removed voter until the leader applies the removal. Later entries committed on it and on a disk that then rolled back | Its acknowledgements wait for the remaining majority at their own index, until the removal is applied |

fault-checker.md has a second party's review of the changes to the test, which are in bold. Excluding two old disks cost 6% of the rollbacks (143,997 before, 135,951 after, in 20,000 seeds).

Two earlier runs of 20,000 seeds were clean and still missed the last bug: any change of timing draws new histories. Run at least 30,000 seeds after a change to this package; a bug rarer than that may remain.

## Result

30,000 seeds, no failure: 11.3 million entries, 912,000 membership changes, 1.0 million power losses of one node and 362,000 of all, 203,000 rollbacks, 38,000 corrupt state machines, 27,000 wipes, 567,000 snapshots, 8,200 forced recoveries.

| Variant, 2,000 seeds | Failed |
|---|---|
| No I1 | 1,836: 1,724 panics in the library (`tocommit out of range`), 101 safety checks, 11 stuck |
| Reports and term bump, no vote floor | 193, all safety checks |

## Two old disks, again

**No sound rule exists for two at once.** Take a group whose only voters are A and B. In history 1 both restart, and every other node is dead. In history 2 the group moves on, both are restored to that moment, and they are cut off. A and B have the same disks and receive the same messages in both. A rule that recovers in 1 forks in 2. Refusing 1 needs a third witness, which a three-node cluster with one node removed does not have; that state is the documented way out of a lost node. Asking the metadata group only moves the question to that group.

**One after the other is fixed.** The danger lasted as long as the first disk held a replica of a group that it had left. If its former peers were gone, that was for ever, and `/-/ready` did not show it. Such a replica now probes the voters of the catalog, and readiness waits. The catalog only selects whom to ask; the deletion still needs a committed membership, so a stale catalog deletes nothing. `TestRestoredNodeDeletesTheReplicasThatItHadLeft` fails without it.

## Entries before the checkpoint

After a restart of three full-size nodes, one that had been behind took 150 s to be ready: it received 65 snapshots of 12 GB. Replay had dropped every entry before a checkpoint, although 3 GB of log were on disk. It now keeps the run of entries that leads to the checkpoint. The gain was not measured at that size.

None of those 12 GB was reused, because replicas take checkpoints at different indexes and so have different files. A node that is further behind than the log reaches, 4 GiB, still copies everything.
