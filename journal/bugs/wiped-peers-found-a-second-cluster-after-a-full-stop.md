# Initial peers that returned first, with empty disks, founded a second cluster

- **Found by:** a model's review of the documented limits, and reproduced by a model's independent test. The two `--initial-peers` are zone a, and zones b and c have joined. All nodes stop, and zone a returns first, with empty data directories and unchanged flags.
- **How it showed:** two clusters. The new one acknowledged writes, and answered without the history.
- **Cause:** an empty node learned of its cluster only from a member's call within 3 s.

## No start without a step is safe in every case

If a machine is replaced and provisioned again, it has exactly the files and flags of its first start. While the unlisted members are down, it also gets the same messages. So a system that founds by itself at a first start founds again then. What can differ is a file that outlives the data directory, or an operator's command.

| Option | Verdict |
|---|---|
| Always require `panedb init` | Safe. Every script and tool that starts nodes with `--initial-peers` stops working, also where the cluster never grows |
| Admit an unlisted member only once the founders' flags name it | Safe. Growth with `--join` would need a restart of all founders |
| The new cluster stops when a member of the old one calls | It has acknowledged writes by then. A forgotten node of a cluster that was replaced on purpose could stop the replacement |
| A record outside the data directory, and `panedb init` where that is impossible | Chosen |

## Fix

`internal/coordinator/bootstrap/record.go`. Each initial peer keeps the addresses of the unlisted members in a directory beside its `--cluster-key-file`, the only path besides the data directory that every such node has. The founder gets the records of all initial peers with their probes. It founds only if every recorded member answers, as an empty node, and joins if one is still a member. A cluster that never grew has empty records, so emptying all its nodes starts a new one, as before.

A peer that cannot write its record, or whose key is in its data directory, has no evidence, so founding then needs `panedb init`. That includes both shipped deployments: a secret of Kubernetes and `/etc` under `ProtectSystem=strict` are read-only. They do not run the command by themselves, since a step that is part of the provisioning is repeated with it. `panedb cluster` needs no step.

**Left:** all initial peers lose their data and a writable key directory together, and are provisioned again while no other member reaches them. By the argument above, only the first two options cover that. `TestFoundersThatLoseTheirRecordsTooFoundASecondCluster` is the expected failure.

**Tests:** `TestWipedFoundersWaitForTheirUnlistedMembers`, `TestFounderWithoutAMemberRecordNeedsInit`. The manifests' new step has not run on Kubernetes.

**Cost:** one command at the first start of a cluster whose key directory is read-only. A new file format, and a field in the probe's reply that earlier releases ignore.

## The loss of the records too

No system can prevent this and keep two documented behaviors: listed peers found a cluster by themselves, and other nodes join it without a change to those peers. Take a first start, and a start after growth and the loss of all that the peers can write, while the other members are down. Files, flags and messages are equal in both. The first behavior founds in the first, and so in the second. The second behavior keeps the growth out of the flags, which are all that remains.

Two attempts each gave up one of them, and were built and run against two scripts that found and grow a cluster as documented. Neither was kept:

| Attempt | Result |
|---|---|
| A record on the file system of the data directory counts as none, so founding needs `panedb init` | Neither first start was ready after 120 s. Every machine with one disk meets it, and it still misses the loss of a machine with two |
| A member admits only nodes in its `--initial-peers` | Neither cluster had grown after 120 s. Each added node would need a restart of all others |

The shipped deployments already give up the first behavior, through their read-only key directory.

## Other addresses

The record is named after the peer address, so peers that returned empty at other addresses missed it (from a model's reading). It now holds the path of the data directory too. A founder that finds another record with its path and with unlisted members waits for `--join` or `panedb init`. It does not join those members by itself: machines can share a key directory and a path, and so a new cluster could join an unrelated one.

**Test:** `TestWipedFoundersAtOtherAddressesNeedInitOnlyIfTheirClusterHadGrown`. **Cost:** that command, for a new cluster with the key directory and the data path of a grown one.
