# A restart resumes the saved tiles

## Problem

After all nodes restarted under full Moraine, queries missed for 45 s once the nodes were ready. Tile files held only
settled panes, so every summary scanned its last 10 minutes and their windows again, piece by piece as reads arrived.

## Options

| Option | Outcome |
|---|---|
| Recompute those panes at the start, and delay `/-/ready` | Not built. It hides the scans and keeps them |
| Save the unsettled panes too, with their epoch | Chosen |

Wrong guess: that a restart loses the epochs. A manifest holds the barriers of the last 10 minutes, so the partitions can
list the late samples since a saved epoch. A file is then the same as a copy from another owner, and both use one format.
The special epoch 0 of loaded sets went away. If the epoch has expired, the set keeps its settled panes, as before.

| 4,000 hosts, 2,000 panels, 3 nodes on 4 cores of a shared machine; first 10 s, one run each | Fleet p99, ms | Service p99, ms | First-seen p99, ms |
|---|---|---|---|
| Cold start | 448 | 200 | 1,424 |
| Restart after 12 minutes | 1,041 | 1,043 | 1,621 |
| Immediate restart | 50 | 27 | 323 |

## Hazards

- A file from an epoch that the cluster has not reached is ignored.
- A forced recovery can lose samples that tiles hold. It now raises the history generation, which drops them.
- On full Kubernetes, 3 GB of tile files filled a disk, and the write-ahead log failed. The files now take a tenth of the
  space that other files leave, and shrink with it.

## Not met at full size

With real clients at full size, a graceful restart of all nodes still missed about 600 queries over 45 s (one run). The cause was not
traced. Probably a summary that the planner adds later holds only the live tail, as its scans of 48 panes show, while the older steps
are in maintained answers, which are not saved. The local restart above came 55 s after its panels started, when most tiles still had whole ranges.
