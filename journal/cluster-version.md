# Rolling upgrades

**Problem.** Every wire format had a version, but no node knew which its peers could read, so an upgrade stopped the cluster.

| Option | Outcome |
|---|---|
| Negotiate per connection | Does not cover Raft entries and snapshots, which every replica reads later |
| Keep only write, Raft and epoch formats stable; read from replicas of the same release, and proxy the request otherwise | Rejected on paper. With six nodes and no zones, half upgraded, some partitions have only old replicas and others only new ones, so no node can answer |
| **One cluster version for every format** | A release keeps the previous form of whatever it changes, read calls included |

The metadata state machine raises the version when the last member registers a build that supports it. A manual step would allow a later downgrade, but a cluster whose operator forgets it never uses the new formats, and cannot take the release after.

No format differs between versions yet. The test builds a second binary with a higher link-time version, so it covers negotiation, going back, and the refusal of an old binary, not two codecs.

## Architectures

`math.Exp` and others have different code per architecture, and on amd64 per FMA support. Recording the architecture in the catalog would forbid moving a whole cluster to other machines. The TLS certificate carries it instead, so the same check covers founding, joining and restarts.

The tests of the query path and the store were run for arm64 under `qemu-aarch64`. Answers were equal under every placement. Two tests that compare bits with Prometheus failed by one or two units in the last place, because Prometheus's own code is fused there; they now run only on amd64. Two that read a truncated file panicked, since the signal had the address 0. That is probably the emulator, but no arm64 machine has confirmed it.

## Dropping version 1

Version 1's writers and dual paths doubled the cases of many changes, so this build only reads that version. The data of earlier releases must still open, and its catalog says version 1. Only the metadata group can raise that, so some part of a node has to run first.

| Option | Problem |
|---|---|
| Refuse to start, and require 7a90b46 in between | Old data needs a second binary |
| Treat version 1 as 2 | One upgraded node writes commands at which its f86673b peers stop |
| Open the replicas, and serve nothing until the version has risen | Beside f86673b the node wins elections and takes no writes, which stops the cluster |
| Let `Join` accept a member whose `MinVersion` is above the cluster's | 7a90b46 refuses the same log entry, so replicas diverge |
| **Wait twice** | A member that is lost for good must be removed with 7a90b46 |

Before it opens its replicas, a node probes every member until all answer with a release that supports version 2. Until then it is a stopped node to its peers, and can go back. It then registers with the `MinVersion` of the saved catalog, and `Start` returns once the registrations have raised the version. In between, the node proposes no barrier. The other options were rejected by reading, not built.

`TestClusterVersion1UpgradesOnlyWithAllNodesStopped` and `TestClustersOfEarlierReleasesUpgradeWithAllNodesStopped` run the real old binaries on three nodes under writes.

Raising `MinClusterVersion` at first refused every such directory, because the check of the saved catalog still used the unadjusted registration (`TestDirectoryOfClusterVersion1Opens`).
