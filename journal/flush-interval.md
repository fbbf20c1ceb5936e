# The flush interval

**Problem.** Each flush costs an fsync and a round of Raft messages on every replica, whatever its size. In one profile of three nodes at 417,000 samples/s, Raft took 9% of a node's CPU, the log 8% and TLS 7%.

| One node, 78,000 samples/s; one run, side by side on a shared machine | Cores | Write p99 |
|---|---|---|
| 40 ms | 0.129 | 52 ms |
| 75 ms | 0.109 | 84 ms |

[70 ms was rejected earlier](write-path.md#live-ingest), when a forwarded write with a new series waited for two commits. It now waits for one, and the target is 100 ms.

70 ms everywhere was rejected on paper: ten times Moraine already had a write p99 of 92 to 118 ms at 40 ms. The interval is therefore halved under heavy load, and with more than two peers. Those two cases, 35 ms in place of 25 and 40, were not measured by themselves.
