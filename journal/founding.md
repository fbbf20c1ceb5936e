# No founding by silence

**Problem.** A node with an empty directory, or one from when it was alone, listened for 3 s and then served as a cluster of its own. Five fixes added kinds of evidence (callers, seeds, initial peers, rejected certificates), and an exception for the addresses of removed nodes. Isolation still [forked the cluster](bugs/old-disk-forks-grown-cluster.md), and the unauthenticated evidence [blocked new nodes](bugs/wrong-key-blocks-founding.md). The cause is common: the disk and the silence of such a start equal those of a legitimate single node. Only the flags survive the loss of a disk, so the flags must differ.

**Rule.** A node whose flags name no other node is standalone. It serves at once, admits no joiner, and refuses to start on a directory with other members. So every member of a larger cluster has flags that name a peer. Such a node founds a cluster, or leads one alone, only if every node that it knows of has answered, or after `panedb init`.

| Option | Outcome |
|---|---|
| A longer wait | Any timeout forks under a longer isolation |
| A saved permission to run alone | An old disk restores it |
| Always require `panedb init` | A further step for every new cluster, which deployment scripts would then run at every start |
| Any peer flag, such as `--peer-listen` or a key file, ends the standalone mode | `panedb cluster --nodes 1`, and single nodes that are prepared for growth, would need `panedb init` at every start |
| Let a member without peer flags start, with a warning | It forks at the loss of its disk, and now without the 3 s |
| **Flags that name another node select the mode** | Growth needs one restart of the first node, and no command |

Only the last was built.

Founding with four fifths of the list was authority by silence too: four emptied nodes of five would replace the fifth. `panedb init` now covers machines that fail to start. The leases stay, so that two such commands do not count one node twice.

The 3 s of listening stay for nodes with peers. They only withhold authority, and they save a cluster whose listed founders have all lost their disks while unlisted members can reach them (`TestWipedFoundersJoinTheGrownCluster`). If no member can, that start has the flags, data directories and messages of a first start. Only a file elsewhere or an explicit step can separate the two; [both exist now](bugs/wiped-peers-found-a-second-cluster-after-a-full-stop.md).

The wait of a used directory is in the sole voter's confirmation, not in the bootstrap. A disk copied during the growth names three members but one voter, which the bootstrap's count of members missed.

**Test.** `TestEveryAcknowledgementIsInTheSurvivingCluster` grows, shrinks, wipes, rolls back and isolates at random, and writes to the isolated side. 24 seeds pass. With a timeout planted in the founding, 3 of 3 seeds fail; with one in the sole voter's check, 2 of 3.

A node that `panedb init` had founded alone first waited again, as a sole voter, for a second command. A directory that gets its ID in this start cannot be old, so it now skips that check.
