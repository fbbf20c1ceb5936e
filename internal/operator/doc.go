// Package operator evaluates summaries over the partitions of one node.
//
// One call of Evaluator.EvaluateRequests computes many summaries. Requests that read the
// same metrics form a family, which has one program: a graph in which equal
// subexpressions are one node and each metric is scanned once. The series of a
// family are split into shards, small enough for the CPU cache. Series that a join
// or an inner aggregation combines are in one shard, so it can be evaluated by
// itself. One shard is one unit of work on the pool.
//
// Within a shard, all label work is in bindings: immutable index arrays, one per
// distinct label structure (shape). Recurring requests keep their shards and
// bindings between calls, so a pane close reads no labels, except those of new
// series and of the rows that it returns for the first time.
//
// The cells of a result depend only on the summary, the step and the samples of
// the epoch: never on the other requests or steps, on how series are spread over
// partitions, or on the cache. Rebuilds, pane closes, rules and corrections
// therefore give the same bytes. docs/promql.md lists the differences from Prometheus.
//
// # Recurring requests
//
// Pane closes, rules and repeated instant queries keep three kinds of state, within
// Config.CacheBytes. A full cache costs only time. Other requests for the last minutes
// use that state if their selectors and shapes are the same, but add no lookahead.
// Whatever holds series IDs is keyed by store.InstanceID, so a reopened replica starts without it.
//
//   - Shards, bindings and group numbers save label work, for 2 to 4 bytes per series
//     and shape. A shard is bound again when one of its keys gains a series, or a
//     quarter of its series have ended (layout.go).
//   - A lookahead saves decoding for 8 to 32 panes, at any phase, for 0 to 4 bytes per kept
//     sample, 8 for full-precision floats, and twice that for sums. A late sample records
//     the series of its scrape again (lookahead.go).
//   - A digest stands for the interior of a window over 80 minutes, and slides with
//     it. It is built from rollups (window/long.go).
//
// Lookaheads serve selectors, timestamp, rate, increase, delta, irate, idelta, and sum, avg, count, min, max,
// first, last and present_over_time. Other functions, native histograms, sums over NaN
// or infinity, and digests with over 512 resets scan whole windows.
//
// # Long ranges
//
// Series with similar lifetimes share shards, which have only their live steps (cohort.go), and a kernel
// evaluates only those of one series. Scans skip the samples between windows, and read rollups
// where no window edge divides them (window/condense.go).
// A subquery is a nested pass over its shard (subquery.go).
//
// # Corrections
//
// A correction evaluates the series, or shard keys, with late samples at both epochs,
// and returns the points that differ. From about a third of a metric's series,
// recomputing is cheaper, and it reports the steps as stale instead.
//
// # Cost and scheduling
//
// Each result reports its counted work (cost.go). A query counts its series in a sample
// of the partitions, waits in the node's queue at its estimated cost, and then runs on
// the workers of package pool. The series of one shard key run on one thread.
//
// CPU profiles have the labels evaluation and metrics: go tool pprof -tags lists their shares.
// The metric cost/CPU of these benchmarks checks the cost model:
//
//	go test ./internal/operator -run '^$' -bench 'Partition|Churn|LongWindow|Backlog' -benchtime 1x
//
// Kernels use AVX-512, AVX2 or portable code, with equal results.
// GODEBUG=cpu.avx512f=off or cpu.all=off selects the slower ones.
package operator
