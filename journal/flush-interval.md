# The flush interval

**Problem.** Each flush costs an fsync and a round of Raft messages on every replica, whatever its size. In one profile of three nodes at 417,000 samples/s, Raft took 9% of a node's CPU, the log 8% and TLS 7%.

| One node, 78,000 samples/s; one run, side by side on a shared machine | Cores | Write p99 |
|---|---|---|
| 40 ms | 0.129 | 52 ms |
| 75 ms | 0.109 | 84 ms |

[70 ms was rejected earlier](write-path.md#live-ingest), when a forwarded write with a new series waited for two commits. It now waits for one, and the target is 100 ms.

70 ms everywhere was rejected on paper: ten times Moraine already had a write p99 of 92 to 118 ms at 40 ms. The interval is therefore halved under heavy load, and with more than two peers. Those two cases, 35 ms in place of 25 and 40, were not measured by themselves.

## Reverted

70 ms (commit ddbff0d) gave no net gain in CPU, and raised write p99 from 44 to 73 ms. It also slowed a client that waits for each reply: while other writes keep arriving, no flush is immediate, so that client gets one request per interval.

| Requests/s of 500 samples from one client; three nodes; three alternating runs of 2.5 s on a shared machine | Alone | Beside 100 other writes/s |
|---|---|---|
| da79500 | 112, 115, 141 | 24.1, 24.4, 24.5 |
| 70 ms | 83, 99, 106 | 14.2, 14.7, 14.7 |
| 40 ms again | 133, 130, 96 | 24.6, 24.6, 24.2 |

The interval is again 40 ms, or 25 ms in a busy cluster.

## Sparse writes

Below two arrivals per interval, a delay saves under half of the flushes and still sets the p99. Such writes are now flushed at once. One node with 1,000 hosts and no queries, side by side on a shared machine for 2 minutes, once; the p99 is of the last 2 s.

| Workload | ns of CPU per sample: before, after | Write p99, ms |
|---|---|---|
| Real clients, about 30 requests/s | 3,233; 3,415 | 41.5; 11.5 |
| Kubernetes, about 11 requests/s | 3,693; 3,624 | 15.0; 17.2 |

At 3,000 hosts the rate is above the threshold, and the wait stays.
