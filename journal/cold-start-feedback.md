# Feedback loops in a cold start

At full size, the Kubernetes workload missed 80% of its queries for as long as it ran, although a twentieth of it on one node settled in 20 s at 0.3 cores. These loops exist only with several nodes, timeouts or a memory limit. Each figure is from one run.

| Loop | Evidence | Change |
|---|---|---|
| A read that timed out was also planned by the node that had received it | Nodes that did not own Moraine's largest metric ran 164 of its 244 s of fills | dad1b4e |
| The left operand chose the home of a join, so one node held most of the graph, and evicted it | 165 evictions a minute at a tenth of the size; 20 panels were 70% of the query cost | 94ef9ef, and a larger default budget |
| A rule batch that timed out came back with more steps, too many for the lookaheads | 245 of 251 evaluations failed | f044a0a, 6072d1d |
| Memory pressure shrank all caches by the same share | 6,780 compilations in 30 s, against 230 on the other nodes | 1a101d2 |
| A large reply was copied in one piece, which the collector cannot interrupt | In a test program, one copy of 512 MiB to new pages stopped all goroutines for 754 ms | 4e51fae |

A useful model is three nodes with a tenth of the series, memory and cores, since it keeps the ratios of the budgets. It went from 123 misses to none over these and other changes of the same hour; they were not measured one by one. Full size still missed half of its queries then. The model's first loads are ten times shorter, so they rarely reach the client's timeout, after which their work is repeated.

Wrong guess: clearing a large new buffer does not stop other goroutines (35 ms at most). Two nodes were also silent for 3 to 8 s, five times in all, which their collector's pauses explain only in part.
