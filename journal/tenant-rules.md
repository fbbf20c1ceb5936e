# Rules for each tenant

## Problem

Only `anonymous` had rules. Forty teams need their own, and one team's rules must not show, change or delay those of another.

## One service for each tenant

| Design | For | Against |
|---|---|---|
| One rule set, with a tenant in each rule | One fan-out for all tenants | A tenant in every cache key and dependency of 17,000 lines. A batch waits for its slowest tenant, and each change compiles the rules of all. Not built |
| A `rules.Service` for each tenant | A new document, cache or goroutine is isolated by default | Each tenant has its own fan-outs and timers. Chosen |

A service starts once its tenant has a rule set. Queries reach it through `tenantViews`, which looks the document up in each call. An engine that
chose its views when the request began would miss the rules that arrive with the request's epoch.

Four things stay shared:

- **Pending deletions.** A partition ignores a deletion whose ID is below its last one. With a document for each tenant, a deletion that
  begins after a later one of another tenant would be lost. So all are in one document, and each step runs in the owner's service. A restore
  also sends them by ID, and not by tenant.
- **The list of watched names**, of which a partition has one.
- **The table of alert state**, whose keys have the tenant. Rule IDs do not, because they are labels that the tenant reads.
- **The alert budget.** Forty whole budgets would not fit a node.

Namespaces are in the document of the rule set. A document of their own would need two commits, and a node could fail between them.

## Cost

Three nodes with 12 partitions, 40,000 series and 400 rules (two recording and eight alert rules for each team). The four clusters ran at the same time, on
four cores of a busy machine. CPU-seconds of all nodes, in three consecutive minutes, before any recorded point was stored:

| | No rules | With rules | Rules alone |
|---|---|---|---|
| One tenant | 3.21, 2.94, 3.46 | 4.27, 3.91, 4.26 | 0.9 |
| 40 tenants | 3.61, 3.30, 3.83 | 8.46, 7.47, 8.47 | 4.6 |

So each tenant with rules adds 1.5 ms per second, and 40 add 0.06 cores. At this size that is five times the rules of one tenant, whose 400 rules share five scans.
The profile is flat: peer calls, timers and the wake-ups of each service's loops. Sending the fan-outs of several tenants in one call would remove some, and would
make them wait for each other. How the difference grows with series and partitions is not measured.

A later profile of a similar cluster had 5% of the CPU in lookups of unchanged documents, mostly by the fences. They now compare one version, and the fences of all tenants wake together.
In one run of 90 s, side by side, the nodes of 40 tenants took 11.8 CPU-seconds before and 10.4 after, and those of one tenant 6.3. The builds differ in other changes too.

## The quota

Rules are reserved work, which passes the fair queue. Refusing a tenant's work beyond a quota would leave cores idle and pages unsent, so that work only loses its
reservation, and waits like the tenant's queries. The cost of a batch is known only afterwards, so rules that have just changed wait too.

One node on two cores, with a tenant of 1,000 `quantile_over_time` rules over 50,000 series (5 to 10 CPU-seconds in each pane), and another with one rule. Delay from the
publication of a pane, over six panes:

| Heavy tenant | Its mean delay | The other's delay |
|---|---|---|
| Default quota | 2.4 to 4.8 s | 3 to 32 ms |
| `ruler_reserved_cores: 1000` | 2.4 to 4.7 s | 3 to 65 ms |

The guess was that the quota protects the other's pages. It did not bind in this run after the first pane: the separate goroutines do that, because the pool alternates
between reserved tasks. The quota keeps a tenant's rules from taking the turns of others' queries. That gain is not measured.

## Who may change groups

Release bbeab1f took the write token for every tenant. Each sender has the one of `anonymous`, so any host could page the operator's Alertmanagers, also in a
cluster that uses no tenants. Those groups now need the admin token. The same reading found that a node with only a read token gave every tenant's groups to clients
without a token, because a GET accepts whatever a change accepts.

The cluster's write token still works for other tenants: a trusted proxy needs it, and would otherwise have to hold the admin token.

`mimirtool` is untested. conda-forge has no package of it, and `go install` refuses its module, which has `replace` directives.

## Templates

`{{range 1000000000000}}{{end}}` has no output, so the limit on output never stopped it, and `{{$a = print $a $a}}` in a loop takes all memory. While only an operator wrote rules,
that was a mistake. Go's templates cannot be canceled, so a counting call is inserted into each loop and template, and the functions that build strings count their bytes.
