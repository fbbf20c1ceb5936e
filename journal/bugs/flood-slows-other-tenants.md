# A flood of queries still slows other tenants (open)

Under [the measured flood](../tenants.md#fairness), the other tenant's repeated queries had a p99 of 0.2 to 0.4 s in place of 8 to 13 ms, and all writes one of 0.3 to 0.4 s in place of 48 ms (two runs).

- **Cause:** by a profile, only 35% of the CPU under the flood is in the workers that the fair queue orders. The rest has the priority of writes: owners' fills 10%, collection 8%, merging and encoding replies 10%.
  The nodes are also near their memory limits, so the collector runs often.
- **Wrong guess:** parsing and refusing queries. All HTTP handlers together take 5%, so a limit on the rate of queries would save little of that.
- **Failed attempt:** leaving `GOMAXPROCS` unset, with each node bound to one core, so that the workers have a low priority. The write p99 was 0.5 s (one run).
- **Not built:** running merges, loads and encoding of a client's read on those workers too.
