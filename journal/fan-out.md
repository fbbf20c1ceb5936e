# Hedging, admission and catching up

These choices come from reasoning about failure modes, and are checked by the fault tests in `internal/summary`. The alternatives were not built or measured.

## When to hedge

A rebuild takes from microseconds to minutes, so no fixed delay separates a slow node from a large query, and a latency percentile doubles the load exactly when the cluster is overloaded. A call that has run for 100 ms is instead judged by probes of its node, on their own connection and shared by all calls. A replica that lacks the barrier says so itself. The gap: a node that answers probes but evaluates slowly, say from a failing disk, is not hedged.

A node merges its partitions before it replies, which makes the reply up to 21 times smaller on three nodes. Such a reply cannot be split, so accepting one cancels every attempt that overlaps it.

## Admission with unknown sizes

The size of a table is known only after evaluation. Reserving the query's whole limit would run two rebuilds at a time. Reserving as tables grow lets eight large queries each hold a part and all fail. Reads therefore start with a small allowance and repeat in a larger class, whose single slot serializes the large ones. The cost is one aborted evaluation per class.

The first version would have escalated a 3 MB table on a 32-core machine: the evaluator compared the allowance with the sum of its per-worker copies. I found that by reading the code, and the evaluator now compares the largest copy.

## Which epoch an owner goes to next

Jumping to the newest epoch is the least work, but strands the reads that wait for the published one, and they all become rebuilds. An owner visits every epoch while it is at most 4 behind, and otherwise jumps to the second newest. Visiting an epoch with nothing to change costs 6.7 ms for 1,000 summaries (`BenchmarkAdvance`, 24 series each).

## Retiring a summary with no protocol

The replacement may warm up on another node. Rather than report warm states through the coordinator, readers try the new placement first and use the retired one only when told "not warm yet". The old owner drops a summary that nobody has read for 20 s.
