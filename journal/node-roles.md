# Roles, founding and rounds in large clusters

**Problem.** On 992 one-core machines, the coordinator changed for two minutes, a voter held 7,700 connections, an epoch took 3.5 s, and ingest stopped on partitions whose leaders also took requests.

## Roles

| Question | Options | Choice |
|---|---|---|
| Who takes requests? | A flag; the measured request rate | Measured: three times the mean. A client list that covers all nodes then makes no gateway, and none is needed |
| Do dedicated nodes keep followers? | All; none; a bounded share | None is best at 1,000 nodes, where they are 10%. At 64 they are up to 48%, so adding the 64th node could double the others' memory. An eighth of each zone is emptied |
| Which load balances leaders? | Series; bytes per second | Series. A rate is skewed by history loads and backlogs, and a new replica has none. Not built |

No move can split a huge exporter, and its followers apply as much as its leader. So load beyond four times the mean counts against leading, even while other balancing waits for the series count to settle.

## Founding

Founding needed every listed peer, and two attempts on 1,000 machines lost some first. It now needs four fifths, which is still all of up to four, so two wiped nodes of three cannot found a second cluster. The first peer may be absent too, so the first that answers founds. Two peers that miss each other could then both found; each peer therefore leases itself to one founder for 30 s.

Wrong guess, caught in review: taking leases with the first probe. In an ordinary start the second peer is often up before the first, and would have blocked it for 30 s. Leases now follow a survey.

## The coordinator's load

| Change | Measured |
|---|---|
| Directives, reports and epoch reads share one connection in both directions. Catalog connections close after 30 s. A starting node asks only the coordinator for its first epoch | 100 loaded processes: 119 to 121 open files on the coordinator, in three runs. [Earlier](cluster-runs.md#the-curve), the most was 656 when idle |
| Only owners are told to advance, the barrier round replaces a timed one, and catalog changes at most double the rounds | Simulator, 1,000 nodes: 2,540 messages/s, from the 3,700 recorded earlier; publication median 65 ms, longest 503 ms |
| At most 32 dials at once | One process with one processor opens 1,000 connections to itself. The slowest concurrent small call took 67, 69 and 70 ms, against 543, 732 and 733. The total time is unchanged. Alternating runs on a shared machine |

The last row is a likely cause of the repeated elections: each new coordinator dials every node, on a quarter of a core.

In the last of those 100-process runs, on five shared cores, all were ready in 4.3 s, the coordinator took 0.02 cores, and nine steady epochs took 172 ms on average. A relay tree for rounds was not built: at these rates it saves little, and it would put busy storage nodes on the path of every epoch.
