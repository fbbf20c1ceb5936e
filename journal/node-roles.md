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

## 128 machines

One run of 44d828f on 128 one-core machines in three zones, with 3.7 million series and 4,000 panels sent to 16 nodes, and four nodes killed. All were ready in 4 s, the coordinator never changed after founding, and no query was missed or wrong. The coordinator took 0.06 cores. In two windows of 15 s, epochs took 1.9 and 0.5 s on average. The p99 of writes and of all panels was mostly 200 to 700 ms, against 61 ms for writes alone.

A gateway's mean write latency followed the bytes that it received: about 25 ms below 40 MB in 15 s, and 49 to 67 ms above 230 MB. The profiles point to the planner's samples of series, for which every node sent a whole sample. That has been bounded since, without a new run. Finding it took profiles, so `panedb_peer_*_total` now counts traffic by method. Gateways also ran rebuilds on their followers, because reads preferred the caller's zone; they now skip dedicated nodes.
