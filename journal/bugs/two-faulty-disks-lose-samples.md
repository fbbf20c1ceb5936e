# Two old disks, or the forced removal of a majority, lose samples (a limit)

- **Found by:** a model's review of the fault model, which excludes both.
- **Shows as:** a sample that two nodes of three acknowledged is missing after both return with older disks, with no error, or after both are removed by force, which warns of it.
- **Cause:** no copy of the sample is left, and the third node never heard of it.
- **A limit** (../limits-of-replication.md): the three disks are then in a state that a run without that write also produces, so no node can tell.
- **Tests:** `TestTwoOldDisksLoseASample` and `TestForcedRemovalOfAMajorityLosesASample`.
