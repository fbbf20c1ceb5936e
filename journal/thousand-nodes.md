# Many one-core nodes

The target is Moraine on 1,000 nodes of one core. A rehearsal on 128 machines went from never settling to
settling in a minute. The first attempt at full size had no result; the [latest](#996-machines) missed no query.

## The rehearsal

128 virtual machines of one core and 4 GiB, in three zones, with 128 partitions. The load was 60,000
hosts of 60 series, all 4,000 panels and 800 rules, sent to 64 of the nodes. A node then holds as many
series, and takes part in as many fan-outs, as one of 1,000 under all of Moraine. Its merge tree has
two levels and not three. Under load, a process got about half of its core: the rest went to steal
time, the kernel and the network's tunnel. Each column is one run.

| | `3bc5fac`, 10 minutes of history | `62289f3`, 30 minutes |
|---|---|---|
| Last timeout after the first panel | Still timing out after 5.5 minutes | 1 minute |
| Cores afterwards | 49 to 51 | 20 |
| Largest anonymous memory of a node | 3.3 GiB | 0.36 GiB |
| Epoch open to publication, mean | 2.9 to 4.2 s | 0.48 s |
| Hedges per second | 53 to 100 | None in the 15 s sampled |

The second column has all the changes below, so none has a gain of its own.

| Finding in the first run | Change |
|---|---|
| The owner of the histogram metric saturated, was marked slow and lost its summaries. The next owner followed, without end | [Owners are balanced by load](stable-plans.md), and a metric is split |
| A warm-up of 3,600 groups cost 155 to 206 CPU-s against 1.6 predicted. A quarter of all CPU went to growing tables, and a relay held 900 MB | [Paged tables, merged from the reply's bytes](warm-up-phases.md) |
| Every node sends a table of nearly all groups, so traffic grows with the nodes asked | Rebuilds and warm-ups ask one zone, which holds every partition on a third of the nodes |
| A node's share of any rebuild took under 5 ms, so all ran at the priority of cheap queries: 24 to 45 slot-seconds a second, against 2 to 9 for warm-ups | Above 8 nodes, a standard rebuild starts at the lower priority |
| Every pending call probed its peer each 100 ms | The interval grows with the cluster, to 1 s |

We had expected scans to dominate, as they do on three nodes. With many nodes, tables do.

Pane closes stay on the leaders. Asking one zone would repeat each scan, and its caches, in every zone
that has an owner of the metric.

Three changes followed the second run, and have unit tests but no measurement:

- Balancing waits after the first series. Reports that covered only some partitions had moved about 146 replicas.
- A node that was slow leads nothing for 30 s. Leaderships had returned to slow nodes, and some writes failed for 8 s.
- Hedged reads no longer move pane closes to another replica, whose caches are cold.

## The attempt on 1,000 machines

The cluster was never founded. Founding waits for every address in `--initial-peers`, and two of the
machines were lost as the processes started. Two more were lost during a second start without those.
The machines had by then been held idle for about 25 minutes by mistake, and the time allotted to them
ended before a third start. No sample was written.

The rehearsal had lost no machine, so it had not shown this. At this size, founding must tolerate
absent peers. The next design to try: the first peer founds the cluster with those that answer within
a timeout, provided that they are a large majority and none is a member of a cluster; the others join later.

## 996 machines

One run of `46c8f5a`, after [roles](node-roles.md), [paced rounds](epoch-pacing.md) and [group numbers](group-numbers.md).
The figures are in docs/scaling.md. The rehearsal used 260 machines, because above 256 this network delays the first
packet to a peer. Its p99 was 76 to 79 ms, where 128 machines with half the series had had 200 to 700 ms. No change has a gain of its own.

Before the load, each of the 96 request nodes got 150 trivial queries. That made them gateways while their replicas were empty.

| Finding | Cause | Next |
|---|---|---|
| Ingest stood almost still for 30 s after the first samples | The errors name one partition, which had no leader. It is probably that of the million-series exporter, created on one core | Split an instance, or apply in slices that leave time for heartbeats |
| Three coordinators were elected | The two elections that the kept logs show were during founding | |
| The p99 is 145 to 257 ms, at a median of 20 | Not traced. The processes used 51 of 996 cores, so it is not capacity | Read the stages of the slow queries on the owners |
| The slowest write took 6.8 s when 20 nodes died | Not traced | |
