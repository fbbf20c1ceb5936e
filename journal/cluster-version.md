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
