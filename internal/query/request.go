package query

import (
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/query/restrict"
	"panedb/internal/topology"
)

// Consistency selects the epoch of a request, and bounds its duration. The zero
// value reads the newest published epoch, with Limits.Timeout.
type Consistency struct {
	// MinWatermark, if not nil, makes the request wait for an epoch that was
	// opened after it arrived and whose watermark has reached this time.
	MinWatermark *int64
	// At, if not nil, is the epoch to read. Rule evaluation sets it.
	At *topology.Published
	// Timeout, if positive, shortens Limits.Timeout.
	Timeout time.Duration

	// mayRestart is summary.ReadOptions.MayRestart for the current attempt.
	mayRestart bool
}

// Request is an instant or a range query. Times are Unix milliseconds.
type Request struct {
	Consistency
	Query string
	// Filter restricts every selector of Query, in Engine.Instant and Engine.Range.
	Filter restrict.Filter
	// Time is the time of an instant query; nil means the watermark.
	Time *int64
	// Start, End and Step define the steps of a range query.
	Start, End, Step int64
	// Limit, if positive, truncates the result to that many series.
	Limit int
	// LookbackDelta, if positive, replaces topology.LookbackDelta.
	LookbackDelta int64

	// ignoresViews marks a text that Views has rewritten: all its selectors read stored samples.
	ignoresViews bool
	// span is the length of the range that the client asked for, before any segments.
	span   int64
	prefix prefix
	// isPrefix marks the evaluation of the prefix of another request.
	isPrefix bool
	// isOneOff marks a request that will not repeat, so the graph keeps nothing for it.
	isOneOff bool
	// isBatched marks a member of a batch.
	isBatched bool
	// These are passed to every summary.Read of a batched request.
	isRevision bool
	keys       *compiler.KeySet
	// readsAllSteps ignores maintained answers, after graph.ErrNeedsAllSteps.
	readsAllSteps bool
	// pushesSubqueries is set by choosePlan.
	pushesSubqueries bool
	// isForwarded keeps a query from another node on this one.
	isForwarded bool
	// countsSteps asks the home node for its summary.StepSources.
	countsSteps bool
}

func (r Request) getLookbackDelta() int64 {
	const maxLookbackDelta = 100 * 365 * 24 * time.Hour // It keeps a time.Duration from overflowing.
	if r.LookbackDelta <= 0 {
		return topology.LookbackDelta
	}
	return min(r.LookbackDelta, maxLookbackDelta.Milliseconds())
}

// Coverage states what an answer covers.
type Coverage struct {
	topology.Published
	// QuantileError is the relative error of the answer; 0 when it is exact.
	QuantileError float64
}

// Result is the answer to a query. It may share memory with other results, so
// the caller must not modify it.
type Result struct {
	Type parser.ValueType
	// Matrix holds a scalar (one row, one step), a vector (one step) or the
	// result of a range query, with no empty row, in the order to print. It is
	// nil for a string, and for an instant query whose type is a range vector.
	Matrix *matrix.Matrix
	// Samples holds the result of an instant query whose type is a range vector.
	Samples promql.Matrix
	// String holds a string result.
	String string
	// Time is the evaluation time of an instant query.
	Time            int64
	Coverage        Coverage
	Warnings, Infos []string
}

// MetadataRequest selects series for Series, LabelNames and LabelValues.
type MetadataRequest struct {
	Consistency
	// Selectors are alternatives. None selects every series.
	Selectors [][]*labels.Matcher
	// Start and End are inclusive; use math.MinInt64 and math.MaxInt64 for no bound.
	Start, End int64
	// Limit, if positive, truncates the result, with a warning.
	Limit int
}

// MetadataResult is a sorted answer to a MetadataRequest.
type MetadataResult struct {
	Series          []labels.Labels // from Series
	Values          []string        // from LabelNames and LabelValues
	Coverage        Coverage
	Warnings, Infos []string
}
