package query_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/prometheus/prometheus/util/stats"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/longtest"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// TestPrometheusSuite runs Prometheus's own PromQL tests through panedb's store,
// compiler and operators.
//
// The suite's expectations assume every experimental feature. A query counts as
// stable if a default Prometheus gives the answer of one with those features on.
// A stable query must meet the suite's expectation. Any other must agree with the
// default Prometheus.
func TestPrometheusSuite(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	engine := &suiteEngine{experimental: promqltest.NewTestEngine(t, false, 0, promqltest.DefaultMaxSamplesPerQuery)}
	t.Run("files", func(t *testing.T) {
		promqltest.RunBuiltinTestsWithStorage(parallelRunner{t}, engine, func(t testing.TB) storage.Storage {
			return &suiteStorage{Storage: promqltest.NewBuiltinTestStorage(t), t: t}
		})
	})
	t.Logf("%d stable queries, %d that need experimental features, %d contract differences, %d steps read from maintained summaries",
		engine.stableCount.Load(), engine.experimentalCount.Load(), engine.differenceCount.Load(), engine.maintainedSteps.Load())
	require.Greater(t, engine.stableCount.Load(), 2*engine.experimentalCount.Load())
	require.Positive(t, engine.maintainedSteps.Load())
}

// parallelRunner runs the files of the suite in parallel.
type parallelRunner struct{ *testing.T }

func (r parallelRunner) Run(name string, test func(*testing.T)) bool {
	return r.T.Run(name, func(t *testing.T) {
		t.Parallel()
		test(t)
	})
}

// isContractDifference recognizes the one stable case whose expectation is not the
// exact answer, which panedb must give. See docs/promql.md.
func isContractDifference(request query.Request, result *query.Result) bool {
	return strings.HasPrefix(request.Query, "avg_over_time(metric11[1m]") && slices.Contains(result.Matrix.Values, -44.848083237000004)
}

// suiteStorage is the suite's storage, and two clusters with the same samples.
type suiteStorage struct {
	storage.Storage
	t                       testing.TB
	rebuilding, maintaining *querytest.Cluster
	// newest is the highest timestamp in the clusters.
	newest int64
}

// AppenderV2 is called by each load command, after which the clusters are outdated.
func (s *suiteStorage) AppenderV2(ctx context.Context) storage.AppenderV2 {
	s.rebuilding, s.maintaining = nil, nil
	return s.Storage.AppenderV2(ctx)
}

func (s *suiteStorage) loadCluster(ctx context.Context) *querytest.Cluster {
	cluster := querytest.NewCluster(s.t, querytest.Options{NodeCount: 2, PartitionCount: 3})
	querier, err := s.Querier(math.MinInt64, math.MaxInt64)
	require.NoError(s.t, err)
	defer querier.Close()
	for set := querier.Select(ctx, true, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".*")); set.Next(); {
		iterator := set.At().Iterator(nil)
		for kind := iterator.Next(); kind != chunkenc.ValNone; kind = iterator.Next() {
			s.newest = max(s.newest, iterator.AtT())
			if kind == chunkenc.ValFloat {
				timestamp, value := iterator.At()
				require.Equal(s.t, store.Saved, cluster.Append(set.At().Labels(), timestamp, value))
			} else {
				timestamp, value := iterator.AtFloatHistogram(nil)
				require.Equal(s.t, store.Saved, cluster.AppendHistogram(set.At().Labels(), timestamp, value))
			}
		}
	}
	return cluster
}

// suiteEngine implements promql.QueryEngine.
type suiteEngine struct {
	experimental promql.QueryEngine

	stableCount, experimentalCount, differenceCount, maintainedSteps atomic.Int64
}

func (e *suiteEngine) NewInstantQuery(ctx context.Context, queryable storage.Queryable, _ promql.QueryOpts, text string, at time.Time) (promql.Query, error) {
	return e.answer(ctx, queryable.(*suiteStorage), query.Request{Query: text, Time: new(at.UnixMilli()), Start: at.UnixMilli(), End: at.UnixMilli()})
}

func (e *suiteEngine) NewRangeQuery(ctx context.Context, queryable storage.Queryable, _ promql.QueryOpts, text string, start, end time.Time, step time.Duration) (promql.Query, error) {
	return e.answer(ctx, queryable.(*suiteStorage), query.Request{Query: text, Start: start.UnixMilli(), End: end.UnixMilli(), Step: step.Milliseconds()})
}

func (e *suiteEngine) answer(ctx context.Context, data *suiteStorage, request query.Request) (promql.Query, error) {
	result, err := e.runOnClusters(ctx, data, request)
	experimental := querytest.EvaluateOn(ctx, e.experimental, data, request)
	standard := querytest.EvaluateOn(ctx, querytest.Prometheus, data, request)
	if plan, err := compiler.Compile(request.Query, compiler.Options{AllowsExperiments: true}); err == nil && plan.IsExperimental {
		e.compareExperiment(ctx, data, request)
		return finishedQuery{experimental}, nil
	}
	switch {
	case err == nil && isContractDifference(request, result):
		e.differenceCount.Add(1)
		return finishedQuery{experimental}, nil
	case !areResultsEqual(experimental, standard):
		e.experimentalCount.Add(1)
		assert.NoError(data.t, querytest.CompareAnswer(standard, result, err, 1e-12), describeRequest(request))
		if err == nil && standard.Err == nil {
			warnings, infos := standard.Warnings.AsStrings(request.Query, 0, 0)
			assert.ElementsMatch(data.t, listMessages(warnings, infos), listMessages(result.Warnings, result.Infos), describeRequest(request))
		}
		return finishedQuery{experimental}, nil
	}
	e.stableCount.Add(1)
	if err != nil {
		id, _ := errid.From(err)
		return finishedQuery{&promql.Result{Err: errors.New(strings.TrimSuffix(err.Error(), fmt.Sprintf(" (%s)", id)))}}, nil
	}
	return finishedQuery{&promql.Result{Value: querytest.ConvertResult(result), Warnings: convertAnnotations(result)}}, nil
}

var prometheusWithExperiments = querytest.NewPrometheus(parser.Options{EnableExperimentalFunctions: true})

// compareExperiment checks a query with an experimental function, with and without --enable-feature.
func (e *suiteEngine) compareExperiment(ctx context.Context, data *suiteStorage, request query.Request) {
	e.experimentalCount.Add(1)
	config := data.rebuilding.NewConfig(0)
	_, err := querytest.Run(ctx, query.NewEngine(config), request)
	assert.ErrorContains(data.t, err, "--enable-feature="+compiler.ExperimentalFeature, describeRequest(request))
	config.Limits.AllowsExperiments = true
	result, err := querytest.Run(ctx, query.NewEngine(config), request)
	assert.NoError(data.t, querytest.CompareAnswer(querytest.EvaluateOn(ctx, prometheusWithExperiments, data, request), result, err, 1e-12), describeRequest(request))
}

// runOnClusters returns the rebuilt answer, and asserts that the maintained one is equal.
func (e *suiteEngine) runOnClusters(ctx context.Context, data *suiteStorage, request query.Request) (*query.Result, error) {
	if data.rebuilding == nil {
		data.rebuilding, data.maintaining = data.loadCluster(ctx), data.loadCluster(ctx)
	}
	if watermark := (max(data.newest, request.End)/topology.PaneWidth + 1) * topology.PaneWidth; watermark > data.rebuilding.Epoch().Watermark {
		data.rebuilding.Publish(watermark)
		data.maintaining.Publish(watermark)
	}
	data.maintaining.SetMaintained(int(min(data.maintaining.Epoch().Watermark/topology.PaneWidth+10, 1000)), querytest.ListSummaries(request.Query)...)
	data.maintaining.WaitWarm()
	maintained, maintainedErr := querytest.Run(ctx, data.maintaining.Engines[0], request)
	e.maintainedSteps.Add(data.maintaining.MaintainedSteps.Swap(0))
	rebuilt, err := querytest.Run(ctx, data.rebuilding.Engines[0], request)
	assert.Zero(data.t, data.rebuilding.MaintainedSteps.Load())
	assert.Equal(data.t, querytest.FormatData(rebuilt, err), querytest.FormatData(maintained, maintainedErr), describeRequest(request))
	if err == nil && maintainedErr == nil {
		assert.Equal(data.t, slices.Concat(rebuilt.Warnings, rebuilt.Infos), slices.Concat(maintained.Warnings, maintained.Infos), describeRequest(request))
	}
	return rebuilt, err
}

func areResultsEqual(a, b *promql.Result) bool {
	if a.Err != nil || b.Err != nil {
		return a.Err != nil && b.Err != nil && a.Err.Error() == b.Err.Error()
	}
	for text := range a.Warnings {
		if b.Warnings[text] == nil {
			return false
		}
	}
	return len(a.Warnings) == len(b.Warnings) && querytest.CompareValues(a.Value, b.Value, 1e-12) == nil
}

// listMessages omits the statistics of the monotonicity info, in which Prometheus
// counts some steps more than once.
func listMessages(warnings, infos []string) []string {
	for _, info := range infos {
		message, _, _ := strings.Cut(info, ", from buckets")
		warnings = append(warnings, message)
	}
	return warnings
}

// convertAnnotations parses the texts of a result back into annotations.
func convertAnnotations(result *query.Result) annotations.Annotations {
	var converted annotations.Annotations
	for class, texts := range map[error][]string{annotations.PromQLWarning: result.Warnings, annotations.PromQLInfo: result.Infos} {
		for _, text := range texts {
			converted.Add(fmt.Errorf("%w%s", class, strings.TrimPrefix(text, class.Error())))
		}
	}
	return converted
}

// finishedQuery is a promql.Query whose result is already known.
type finishedQuery struct{ result *promql.Result }

func (q finishedQuery) Exec(context.Context) *promql.Result { return q.result }
func (finishedQuery) Close()                                {}
func (finishedQuery) Statement() parser.Statement           { return nil }
func (finishedQuery) Stats() *stats.Statistics              { return nil }
func (finishedQuery) Cancel()                               {}
func (finishedQuery) String() string                        { return "" }
