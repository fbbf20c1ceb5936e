# A node with a stalled, slow or inode-less disk kept its leaderships

**Found by** a model's independent tests, core/01, core/02, core/04 and core/08.

**Symptom.** The healthy nodes acknowledged no write while one disk was faulty, `panedb status` said healthy, and after ten minutes senders lost samples.

**Cause.** Only a failed write of the log counted as a storage fault, and heartbeats do not wait for the disk.

**Fix.** A node is degraded while its checkpoints fail, and for 30 s after a log write of 2 s or an overload of 15 s. Followers announce their delay in their heartbeat responses. A degraded leader hands over if a quorum of voters has at most a third of its own, and no leader hands over to a degraded node for balance. Making such a node ineligible was rejected, because a cluster of slow disks would stop. Failing checkpoints, and a log write of 5 s, also show in `panedb status`, and the former in `/-/ready`.

With a mere flag, three disks that took 0 to 3 s caused needless handovers, and the cluster then elected no leader for a minute: a vote took longer than the election timeout. So delays are compared, and each election without a winner doubles the timeout, up to 15 s. Announcing the worst delay of 30 s then kept a stalled leader for 14 s, beside a follower that had just recovered, so the delay is that of the last three writes.

**Test.** `TestSlowDisksElectALeader`, `TestStalledDiskMovesLeadership`, `TestFailingCheckpointsMoveLeadership`, `TestDegradedLeaderHandsOverOnlyToAHealthyQuorum`.

**Cost.** One slow fsync moves a node's leaderships. The announcement uses a field that earlier releases ignore, so no format changed.
