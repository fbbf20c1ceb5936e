package recording

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

func (n *testNode) deleteMetric(name string, minTime, maxTime int64) {
	for _, partition := range n.Stores {
		partition.DeleteSeries(n.Config.Tenant.QualifyMatchers([][]*labels.Matcher{{ruleset.NewNameMatcher(name)}}), minTime, maxTime)
	}
	n.Publish(n.Epoch().Watermark)
}

func TestStoredPointsDecideAfterAChangeOfHistory(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'sum(load)'}]}]`)
	node := startNode(f)
	for step := range int64(200) {
		f.Write("load", "a", startTime+step*pane, 1)
		node.Advance(startTime + step*pane)
	}
	panel := node.QueryRange(`r`)
	require.Equal(t, map[string]float64{"{}": 160}, node.QueryInstant(`sum_over_time(r[40m])`))
	require.Equal(t, map[string]float64{"{}": 200}, node.QueryInstant(`sum_over_time(r[1d])`))

	f.AppendWithFlags(labels.FromStrings("__name__", "load", "instance", "b"), startTime+70*pane, 100, store.BypassLateness|store.Imported)
	f.Publish(f.Epoch().Watermark)
	require.Equal(t, panel, node.QueryRange(`r`))
	require.Equal(t, map[string]float64{"{}": 160}, node.QueryInstant(`sum_over_time(r[40m])`))

	node.deleteMetric("r", startTime+70*pane, startTime+79*pane)
	require.Equal(t, map[string]float64{"{}": 150}, node.QueryInstant(`sum_over_time(r[40m])`))
	require.Equal(t, map[string]float64{"{}": 190}, node.QueryInstant(`sum_over_time(r[1d])`))
}

// countedSummaries counts the raw samples that are gathered.
type countedSummaries struct {
	query.Summaries
	sampleCount atomic.Int64
}

func (s *countedSummaries) ReadSamples(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]summary.Series, error) {
	gathered, err := s.Summaries.ReadSamples(ctx, epoch, selection)
	for _, series := range gathered {
		s.sampleCount.Add(int64(len(series.Values)))
	}
	return gathered, err
}

// startWithMonthOfPoints records load as r, which has 30 days of older points.
func startWithMonthOfPoints(t testing.TB, seriesCount int, interval int64, getValue func(series int) float64) (node *testNode, advancePane func()) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'max by (instance) (load)'}]}]`)
	for series := range seriesCount {
		set := labels.FromStrings("__name__", "r", "instance", fmt.Sprint(series))
		for time := startTime - 31*86400_000; time < startTime-3600_000; time += interval {
			f.AppendWithFlags(set, time, getValue(series), store.BypassLateness)
		}
	}
	f.Publish(startTime - pane)
	f.Checkpoint()
	node, now := startNode(f), startTime
	advancePane = func() {
		for series := range seriesCount {
			f.Write("load", fmt.Sprint(series), now, getValue(series))
		}
		node.Advance(now)
		now += pane
	}
	for range 100 {
		advancePane()
	}
	return node, advancePane
}

func TestLongWindowsReadOnlyTheirEnds(t *testing.T) {
	const seriesCount = 4
	random := rand.New(rand.NewPCG(1, 0))
	node, advancePane := startWithMonthOfPoints(t, seriesCount, 180_000, func(series int) float64 {
		if series >= 2 && random.IntN(500) == 0 {
			return []float64{math.NaN(), math.Inf(1)}[series-2]
		}
		return math.Ldexp(random.NormFloat64(), series*random.IntN(200))
	})
	config, counted := node.NewConfig(0), &countedSummaries{Summaries: node.Config.Summaries}
	node.Config.Summaries, config.Views = counted, unrewrittenViews{node.GetViews()}
	unrewritten := query.NewEngine(config)
	for _, text := range []string{
		`avg_over_time(r[30d])`, `sum_over_time(r[3d] offset 7m)`, `count_over_time(r[10y])`, `min_over_time(r[1d])`, `max_over_time(r[30d])`,
		`sum(sum_over_time(r{instance=~"0|1"}[6h]))`, `present_over_time(r[2h])`, `avg_over_time(r[2d] offset -5m)`,
	} {
		for round := range 8 {
			advancePane()
			request := query.Request{Query: text, Start: node.Epoch().Watermark - 30*pane, End: node.Epoch().Watermark, Step: int64(round%2) * 37_000}
			expected := querytest.FormatData(querytest.Run(t.Context(), unrewritten, request))
			counted.sampleCount.Store(0)
			require.Equal(t, expected, querytest.FormatData(querytest.Run(t.Context(), node.Queries, request)), text)
			if round > 0 {
				require.Less(t, counted.sampleCount.Load(), int64(200*seriesCount), text)
			}
		}
	}
}

func BenchmarkWindowOnRecordedName(b *testing.B) {
	node, advancePane := startWithMonthOfPoints(b, 20, 2*pane, func(int) float64 { return rand.Float64() })
	for _, length := range []string{"5m", "6h", "30d"} {
		b.Run(length, func(b *testing.B) {
			evaluateStep := func() {
				step := ruleeval.Task{Text: "avg_over_time(r[" + length + "]) > 2", Steps: ruleset.ListSteps(node.Epoch().Watermark-1, node.Epoch().Watermark, pane)}
				ruleeval.RunTasks(ruleeval.WithScope(node.Context, ruleeval.Scope{IsStrict: true}), node.Engine, node.GetPublished(), &step)
				require.NoError(b, step.GetError())
			}
			evaluateStep()
			for b.Loop() {
				b.StopTimer()
				advancePane()
				b.StartTimer()
				evaluateStep()
			}
		})
	}
}

func TestStoredPointsDecideAfterTheirInputsExpire(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'count_over_time(load[2h])'}, {record: above, expr: sum(r)}]}]`))
	node.WriteSteps(0, 199)
	for _, partition := range node.Stores {
		partition.SetRetentionCutoff(startTime + 10*pane)
	}
	node.Publish(node.Epoch().Watermark)
	for _, name := range []string{"r", "above"} {
		require.Equal(t, map[string]float64{"{}": 41}, node.QueryInstant("sum(min_over_time("+name+"[40m]))"), name)
	}
}
