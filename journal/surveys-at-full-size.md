# Events and variants at full size

**Problem.** Most events and variants had been measured only at small sizes, which had not predicted the full size before.

**Method.** `panedb loadgen cluster` with 60,000 hosts and three nodes of 8 cores, on an otherwise idle 32-core machine. Each row is one run. No checked answer was wrong.

| Build | Run | Result |
|---|---|---|
| 0.7.0 | Kubernetes, rolling restart | No miss. The p99 of 10 s reached 6.3 s, and anonymous memory rose from 35 to 47 GiB |
| a66c2c11 | The same | No miss; 2.9 s; 36 to 48 GiB. The stops took 30, 27 and 13 s |
| 0.7.0 | A node is killed | No miss. The p99 was 13.6 s at the kill, and 6.7 s when the node was ready again |
| 0.7.0 | All nodes restart | No miss once ready, after 41 s |
| Both | Fleet-wide page probes in those events | Up to 108 to 123 s late. Some were still waiting when the runs ended; at a small size, every one arrived |
| 0.7.0 | Kubernetes, cold start | 414 to 887 misses |
| 0.7.0 | High churn | 1,176 misses in the cold start. It had recovered when the run was cut off, 130 s into the warm-up |
| 0.7.0 | Real clients in 40 tenants | 4.59 cores, with a p99 of 11 ms |
| a66c2c11 | Real clients | 4.7 to 5.5 cores over several runs, with a p99 of 11 to 14 ms, and once 49. Page probes had a median delay of 61 s with no fault, since they wait for late inputs |
| a66c2c11 | Pairs | 9.3 cores, and 421 bytes per series copy. With 0.7.0, the history had not loaded after 615 s |
| a66c2c11 | 80% of dashboards are replaced | No miss; recovered in 30 s |
| a66c2c11 | Producers stall | No growth of memory |
| a66c2c11 | 20 million late samples | Corrected in 15.5 s, with a p99 of 215 ms |
| a66c2c11 | OTLP | Not measured: its history took 287 s instead of about 63, and the run timed out |
