# A single cut link

**Problem.** A node that could not reach the coordinator kept its leaderships, because the third node still followed it. It got no directive, so its partitions got no barrier, and fleet queries failed on every node for the whole cut.

| Option | Outcome |
|---|---|
| A node without directives gives up its leaderships | Rejected on paper. It needs a leader change per partition, and leaves cuts between two other nodes unsolved: a sender that is pinned to one of them cannot reach the other's partitions, and loses samples after 10 minutes |
| Relay only directives and reports | Rejected for the same reason |
| **Relay the connection, inside `rpc`** | Raft, rounds, writes and reads all continue, and no caller changes |

A relay copies the bytes of the peers' own TLS stream, so a relayed connection differs only in its socket.

## Detection

TCP needs 5 s for a dropped link, 2 s more for the redial, and never notices a proxy that holds bytes. Hearing from a peer proves nothing either when the cut is one-way. Pings on every connection would double the coordinator's messages. So every frame carries the count of frames received, and a ping is sent only when that stalls for a second.

A stall starts two handshakes: through a random third node, and then directly. Only "relayed works, direct does not" changes the route, so a dead, paused or congested peer is not relayed. With 100 processes on five shared cores, two working links were still relayed in one run. A direct connection that acknowledges anything during the check now keeps the route. The next run of that build had none, but so had a repetition of the first build.

## Result

Three nodes in network namespaces on a shared machine, with packets dropped for 25 s; one run per cell. The figures are the longest time without a successful request, in seconds, on the coordinator, the second and the third node.

| Dropped | Writes, `da79500` | Writes, now | Queries, `da79500` | Queries, now |
|---|---|---|---|---|
| Coordinator and second, both ways | 25.9, 25.4, 0.2 | 2.4, 1.7, 0.2 | 21.9, 25.6, 21.8 | 0.1, 1.7, 0.1 |
| Second to coordinator | 25.5, 25.5, 0.2 | 2.5, 2.7, 0.2 | 20.8, 25.7, 20.9 | 0.1, 2.7, 0.1 |
| Second to third | 0.2, 25.4, 25.4 | 0.2, 1.7, 3.0 | 0.1, 5.6, 0.1 | 0.1, 0.1, 0.1 |
