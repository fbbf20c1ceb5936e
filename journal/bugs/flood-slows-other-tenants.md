# A flood of queries still slows other tenants

Under [the measured flood](../tenants.md#fairness), another tenant's new queries took 0.14 to 0.22 s in place of 25 to 50 ms, and the 99th percentile of all
writes was 0.6 s. The cause is not traced. Parsing, forwarding and refusing a query take no ticket of the fair queue, and neither does garbage collection.
Tenants also share the node's memory for queries and its caches. A limit on each tenant's rate of queries, checked before parsing, would bound the first part.

`TestQueriesOfAFloodAreParsedOutsideTheFairQueue` in `internal/query` is an expected failure. It shows that parsing takes no ticket, and not the delay.
