# Journal

One file for each design decision: the problem, the options with their measurements, and the failed attempts. An entry describes the code of its time;
[docs/](../docs) describes the present. [bugs/](bugs) has one file for each bug, and the [known issues](../docs/known-issues.md) list the open ones.

## Writes

- [write-path](write-path.md): The write path
- [forwarded-writes](forwarded-writes.md): Forwarded writes, and the floor of each stage
- [write-rounds](write-rounds.md): Writes in rounds
- [write-decoding-and-apply](write-decoding-and-apply.md): Decoding and applying writes
- [write-memory](write-memory.md): Memory of writes, and series limits
- [write-limits](write-limits.md): Every limit that refuses writes, and what frees it
- [flush-interval](flush-interval.md): The flush interval
- [client-compatibility](client-compatibility.md): Client compatibility
- [sender-pairs](sender-pairs.md): Pairs of senders
- [otlp-labels](otlp-labels.md): OTLP labels depend on the point alone
- [delta-identities](delta-identities.md): OTLP deltas by identity

## Watermark and epochs

- [watermark](watermark.md): When a pane closes
- [backlogs](backlogs.md): Senders that are behind
- [catch-up-at-full-size](catch-up-at-full-size.md): Whether writes starve in a cold start or a catch-up
- [catch-ups](catch-ups.md): One measure of a producer's gain
- [late-series](late-series.md): Series that are later than their producer's others
- [watermark-holds](watermark-holds.md): What holds the watermark
- [watermark-limits](watermark-limits.md): Limits of the watermark
- [late-samples](late-samples.md): Bursts of late samples, and the cost of corrections
- [epoch-rounds](epoch-rounds.md): Rounds and the epoch read
- [epoch-pacing](epoch-pacing.md): Slow advances and slow nodes
- [slow-advances](slow-advances.md): Slow advances cost freshness, not latency

## Replication and membership

- [replication-recovery](replication-recovery.md): I1 together with membership changes
- [replication-speed](replication-speed.md): The cost of replication
- [limits-of-replication](limits-of-replication.md): Limits of replication
- [demotion](demotion.md): One dead node and one restart
- [founding](founding.md): No founding by silence
- [cut-links](cut-links.md): A single cut link
- [partial-failures](partial-failures.md): A zone that fails partly
- [zone-spread](zone-spread.md): Readiness follows the spread over zones
- [node-roles](node-roles.md): Roles, founding and rounds in large clusters
- [disk-balance](disk-balance.md): Balancing disk use
- [cluster-version](cluster-version.md): Rolling upgrades
- [damage-and-panics](damage-and-panics.md): Silent damage, read errors and panics
- [socket-calls](socket-calls.md): The cost of the peer transport and of socket calls

## Store

- [store-head-layout](store-head-layout.md): Store: layout of the head
- [store-blocks](store-blocks.md): Store: block encoding and scans
- [store-runs](store-runs.md): Store: runs of rows, and frames without varints
- [store-series-index](store-series-index.md): Store: series IDs and the index
- [series-ids](series-ids.md): Series IDs that never run out
- [store-index-tiers](store-index-tiers.md): Store: an index for series that come and go
- [store-ended-series](store-ended-series.md): Store: creation and label searches beside many ended series
- [store-long-ranges](store-long-ranges.md): Store: rollups, merges and histogram columns
- [store-verified-reads](store-verified-reads.md): Store: verifying every read
- [store-under-load](store-under-load.md): Store: behavior at full size
- [store-costs](store-costs.md): Store: the cost of each stage

## Queries

- [query-compiler](query-compiler.md): The cut between summaries and final operators
- [query-forwarding](query-forwarding.md): Where final operators run
- [query-bounds](query-bounds.md): Bounding a query before it runs
- [read-restrictions](read-restrictions.md): Applying `extra_label` and `extra_filters[]` to reads
- [maintained-graph](maintained-graph.md): Maintaining final operators
- [answer-cache](answer-cache.md): Reusing the settled steps of an answer (superseded by the maintained graph)
- [prefetching](prefetching.md): Prefetching periodic queries
- [histogram-quantile](histogram-quantile.md): histogram_quantile as a final operator
- [local-subqueries](local-subqueries.md): Subqueries and long lists that a small node refused
- [json-encoding](json-encoding.md): Encoding answers
- [raw-exports](raw-exports.md): Raw exports in pages
- [tail-latency](tail-latency.md): Tail latency during pane closes
- [background-work](background-work.md): Background work and the network poller

## Operators

- [operator-design](operator-design.md): Evaluating local expressions
- [operator-batches](operator-batches.md): Halving the cost of rebuilds and pane closes
- [operator-lookahead](operator-lookahead.md): Long windows at a pane close
- [operator-recurring](operator-recurring.md): Time and memory of recurring evaluation
- [operator-churn](operator-churn.md): Pane closes under churn, and reads off the grid
- [operator-cold-start](operator-cold-start.md): Operators during a cold start
- [operator-label-reads](operator-label-reads.md): Label reads inside partitions
- [long-windows](long-windows.md): Windows of hours to a month
- [long-ranges](long-ranges.md): Operators over weeks of history
- [live-steps](live-steps.md): Long ranges: work that follows steps instead of samples
- [exact-sums](exact-sums.md): Exact sums

## Summaries and tiles

- [tiles](tiles.md): Tiles: one operation for rebuilds, warm-up, backfill and repair
- [maintained-cells](maintained-cells.md): Layout and versioning of maintained cells
- [packed-tiles](packed-tiles.md): Packed tiles
- [tile-snapshots](tile-snapshots.md): A restart resumes the saved tiles
- [tile-store](tile-store.md): Settled results are files on two nodes, checked against one list of changes
- [group-numbers](group-numbers.md): Groups travel as numbers
- [fan-out](fan-out.md): Hedging, admission and catching up
- [handover](handover.md): Derived work moves warm

## Placement

- [placement-costs](placement-costs.md): Pricing and changing placement
- [placement-solver](placement-solver.md): The placement solver and its bound
- [placement-budgets](placement-budgets.md): Placement under a memory budget, measured
- [stable-plans](stable-plans.md): A plan that is right at once and then stays
- [calibrated-prices](calibrated-prices.md): Calibrated prices, and owners that are short of memory
- [counted-work](counted-work.md): Counting the work of evaluations
- [tight-memory](tight-memory.md): With little summary memory, keep results and lease the rest
- [central-planner-measurements](central-planner-measurements.md): Measurements of the central planner (superseded by tiles)

## Cold starts

- [cold-start](cold-start.md): Cold start at full size
- [warm-up-batches](warm-up-batches.md): Warm-ups after a cold start
- [warm-up-phases](warm-up-phases.md): From no summaries to the service levels
- [cold-start-feedback](cold-start-feedback.md): Feedback loops in a cold start
- [scan-admission](scan-admission.md): Admitting and ordering the scans for missing tiles
- [cold-start-order](cold-start-order.md): The order of scans in a cold start

## Memory

- [memory](memory.md): Process memory
- [memory-budget](memory-budget.md): One memory budget and one queue
- [label-pool](label-pool.md): One pool of labels
- [huge-pages](huge-pages.md): Huge pages for the Go heap, and a profile-guided build

## Rules

- [rules](rules.md): Rule evaluation
- [rule-packages](rule-packages.md): The packages of the rules
- [rule-loads](rule-loads.md): What a node has loaded
- [rule-completeness](rule-completeness.md): When a step of an alert rule may run (superseded by recomputed alerts)
- [recomputed-alerts](recomputed-alerts.md): Recomputing alerts, and holding only their notifications
- [alert-conditions](alert-conditions.md): Reading alert conditions as changes
- [overdue-inputs](overdue-inputs.md): Finding the overdue inputs of an alert
- [corrected-alert-series](corrected-alert-series.md): Correcting `ALERTS`
- [notifier](notifier.md): The notifier
- [alert-histories](alert-histories.md): Random histories of alerts on real nodes
- [recorded-points](recorded-points.md): One definition of a recorded point
- [recorded-names](recorded-names.md): Queries over recorded names
- [recorded-name-checks](recorded-name-checks.md): Checking a recorded name at the query's epoch
- [rule-costs](rule-costs.md): The cost of a rule step
- [rule-revisions-and-lookups](rule-revisions-and-lookups.md): Lookups and revisions at full size
- [rules-under-overload](rules-under-overload.md): Rules during a cold start

## Tenants

- [tenant-keys](tenant-keys.md): The tenant in the keys
- [tenants](tenants.md): Tenants: writes, engines, limits and fairness
- [tenant-rules](tenant-rules.md): Rules for each tenant
- [tenants-independent-test](tenants-independent-test.md): What an independent test of tenants found

## Backups, import and deletion

- [incremental-backups](incremental-backups.md): Incremental backups, and restores by files
- [memory-of-an-install](memory-of-an-install.md): The memory of a restore by files
- [backup](backup.md): Backup, restore and disk use (superseded by incremental backups)
- [restored-sender-state](restored-sender-state.md): The state of senders in a backup
- [deletion-savepoints](deletion-savepoints.md): A deletion selects its samples at its first attempt
- [import-and-deletion](import-and-deletion.md): Import, deletion and the retention edge

## Workloads and measurements

- [load-generator](load-generator.md): The load generator: encoding and checking
- [workloads](workloads.md): Three workloads on one generator
- [workload-variants](workload-variants.md): Fleets, pairs, OTLP and pages in the load generator
- [long-range-benchmark](long-range-benchmark.md): A benchmark of weeks with churn
- [peer-benchmark](peer-benchmark.md): Measuring beside Prometheus and VictoriaMetrics
- [baseline](baseline.md): Baseline
- [first-release-figures](first-release-figures.md): Figures of the first release
- [full-size-runs](full-size-runs.md): Three workloads at full size, after tiles
- [main-job-after-version-3](main-job-after-version-3.md): The main job after the redesigns of cluster version 3
- [main-job-after-version-4](main-job-after-version-4.md): The main job after write rounds, stored tiles and handover
- [main-job-after-version-5](main-job-after-version-5.md): The main job after a profile at full size
- [where-the-time-goes](where-the-time-goes.md): Where the time goes in the main job

## Large clusters

- [scaling](scaling.md): Traffic that grows with the node count
- [cluster-runs](cluster-runs.md): Past runs of clusters
- [thousand-nodes](thousand-nodes.md): Many one-core nodes
- [ten-times-moraine](ten-times-moraine.md): Ten times Moraine

## Fault tests

- [fault-checker](fault-checker.md): The independent fault check
- [fault-runs](fault-runs.md): Runs of the fault checker
- [indistinguishable-writes](indistinguishable-writes.md): Writes that no receiver can tell apart
- [fuzz-runs](fuzz-runs.md): The runs of the fuzz targets
- [release-f86673b-bugs](release-f86673b-bugs.md): What became of the bugs that were listed for f86673b
- [unreleased-branch](unreleased-branch.md): The work after bbeab1f that CI refused
- [open-after-version-6](open-after-version-6.md): What the fixes of cluster version 6 left open, replaced and cost
- [open-after-version-7](open-after-version-7.md): The same for version 7
- [open-after-version-8](open-after-version-8.md): The same for version 8
- [open-after-version-9](open-after-version-9.md): The same for version 9, with all that is still open

## Parameters

- [parameters](parameters.md): Thresholds and the rules that use them
