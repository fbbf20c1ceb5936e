# Repeated panels beyond the capacity time out

Start `panedb loadgen cluster --workload kubernetes --hosts 3000 --panels 6000 --node-option summary-memory=4MiB` on four cores. After 100 s,
18% of the queries still missed, in all classes and many by their timeout, and the write p99 was 2 s. Only the most expensive should be refused, at once.

Shorter limits for the backlog of scans [did not change that](../cold-start-order.md#a-lasting-overload).
