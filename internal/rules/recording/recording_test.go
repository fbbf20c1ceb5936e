package recording

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Through late samples, skipped publications and failovers, a recorded name
// equals its expression at every step, on both sides of the boundary.
func TestRecordedSeriesEqualTheirExpressions(t *testing.T) {
	for seed := range scaleSeedCount(3) {
		f, random := rulestest.NewFixture(t, rulestest.RecordingRules), rand.New(rand.NewPCG(seed, 0))
		node, late := startNode(f), map[int64][]func(){}
		for step := range int64(130) {
			for host := range 4 {
				value, arrival := float64(random.IntN(10)), step
				if random.IntN(5) == 0 {
					arrival += random.Int64N(41)
				}
				late[arrival] = append(late[arrival], func() { f.Write("load", strconv.Itoa(host), startTime+step*pane, value) })
			}
			for _, write := range late[step] {
				write()
			}
			if random.IntN(15) == 0 {
				node = startNode(f)
			}
			if step < 36 || random.IntN(3) > 0 {
				node.Advance(startTime + step*pane)
			} else {
				f.Publish(startTime + step*pane)
			}
			if step%7 == 0 {
				for recorded, expression := range map[string]string{
					`{__name__=~"host:.*"} + 0`: `(load > 4) + 0`, `chain:sum + 0`: `sum(load > 4)`, `shared{instance="1"} + 0`: `(load < 3 or load{instance="1"} > 6) + on (instance) 0 * load{instance="1"}`,
					`count_over_time(chain:sum[5m])`: `count_over_time(sum(load > 4)[5m:15s])`,
				} {
					require.Equal(t, node.QueryRange(expression), node.QueryRange(recorded), "seed %d, step %d, %s", seed, step, recorded)
				}
			}
		}
		for range maxMarkerEpochs {
			node.Advance(f.Epoch().Watermark)
		}
		require.Zero(t, f.Outcomes[store.Conflict])
		require.Zero(t, f.Outcomes[store.Duplicate], "each point is written once")
		stored, err := node.ReadSeries(t.Context(), f.GetPublished(), 0, ruleset.NewNameMatcher("chain:sum"))
		require.NoError(t, err)
		require.InDelta(t, f.GetPublished().GetSettledTime()-storeInterval/2, stored[0].Timestamps[len(stored[0].Timestamps)-1], storeInterval/2+float64(pane))
		require.Equal(t, node.QueryRange(`sum(load > 4)`), node.QueryRange(`chain:sum + 0`))
	}
}

func TestBoundaryWaitsForTheEpochOfItsPoints(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.RecordingRules)
	node := startNode(f)
	f.Publish(startTime)
	marker := labels.FromStrings("__name__", BoundaryMetric, ruleeval.RuleLabel, "shared")
	f.Cluster.Append(marker, startTime-pane, float64(f.Epoch().Number+2))
	for _, expected := range []int64{0, startTime - pane} {
		f.Publish(startTime)
		markers, err := node.getMarkers(t.Context(), f.GetPublished())
		require.NoError(t, err)
		require.Equal(t, expected, markers.getStoredTime("shared", f.Epoch().Number))
	}
}

func TestReloadKeepsThePointsOfTheOldDefinition(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: vector(1), labels: {version: old}}, {record: removed, expr: vector(1)}]}]`)
	f.Publish(startTime)
	node := startNode(f)
	node.Advance(startTime + 4*pane)
	f.WriteRules(`groups: [{name: a, rules: [{record: r, expr: vector(2), labels: {version: new}}]}]`)
	require.NoError(t, node.Reload(t.Context()))
	for step := int64(5); step < 100; step += 7 {
		node.Advance(startTime + step*pane)
		boundary := strconv.FormatInt((startTime+4*pane)/1000, 10)
		require.Equal(t, node.QueryRange(`vector(1 + (time() > bool `+boundary+`))`), node.QueryRange(`sum(r)`))
		require.Equal(t, node.QueryRange(`vector(1) and vector(time()) <= `+boundary), node.QueryRange(`sum(removed)`))
	}
}

// The ended definitions of a reload must not form a cycle with each other or with the new ones.
func TestReloadKeepsThePointsOfRulesThatReadEachOther(t *testing.T) {
	const wildcard = `'count({__name__=~"load|first|second"})'`
	for name, definitions := range map[string][2]string{
		"two wildcard rules are removed": {`{record: first, expr: ` + wildcard + `}, {record: second, expr: ` + wildcard + `}`, `{record: other, expr: load}`},
		"the reader of a wildcard rule changes": {
			`{record: first, expr: ` + wildcard + `}, {record: second, expr: first * 2}`,
			`{record: first, expr: ` + wildcard + `}, {record: second, expr: load}`,
		},
		"a wildcard rule gains a reader": {
			`{record: first, expr: ` + wildcard + `}, {record: second, expr: load}`,
			`{record: first, expr: ` + wildcard + `}, {record: second, expr: first * 2}`,
		},
		"a wildcard rule gains an input": {`{record: first, expr: ` + wildcard + `}`, `{record: first, expr: ` + wildcard + `}, {record: second, expr: load}`},
		"two rules swap":                 {`{record: first, expr: second + 1}, {record: second, expr: load}`, `{record: first, expr: load}, {record: second, expr: first + 1}`},
		"a new name reads its former reader": {
			`{record: first, expr: (second + 1) or load}`,
			`{record: first, expr: load}, {record: second, expr: first + 1}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := rulestest.NewFixture(t, `groups: [{name: a, rules: [`+definitions[0]+`]}]`)
			f.Publish(startTime - pane)
			node := startNode(f)
			f.Write("load", "a", startTime, 5)
			node.Advance(startTime + 4*pane)
			expected := node.QueryRange(`first`)
			require.NotEmpty(t, expected)
			f.WriteRules(`groups: [{name: a, rules: [` + definitions[1] + `]}]`)
			require.NoError(t, node.Reload(t.Context()))
			require.Equal(t, expected, node.QueryRange(`first`))
			// The points are computed at first, and stored from step 45 on.
			earlier := fmt.Sprintf(`first and on () vector(time()) <= %d`, (startTime+4*pane)/1000)
			for step := int64(5); step < 60; step += 9 {
				node.Advance(startTime + step*pane)
				require.Equal(t, expected, node.QueryRange(earlier), "step %d", step)
			}
		})
	}
}

func TestStoredPointsOfANegativeOffsetIncludeLateSamples(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: ahead, expr: sum(load offset -5m)}, {record: further, expr: ahead offset -5m}]}]`)
	node := startNode(f)
	for step := range int64(160) {
		f.Write("load", "a", startTime+step*pane, 1)
		if step >= 39 {
			f.Write("load", "late", startTime+(step-39)*pane, 100)
		}
		node.Advance(startTime + step*pane)
	}
	for _, name := range []string{"ahead", "further"} {
		stored, err := node.ReadSeries(t.Context(), f.GetPublished(), startTime, ruleset.NewNameMatcher(name))
		require.NoError(t, err)
		require.Greater(t, len(stored[0].Values), 50)
		require.Equal(t, []float64{101}, slices.Compact(stored[0].Values), name)
	}
}

func TestStoredPointsIncludeLateSamplesAfterTheirStep(t *testing.T) {
	for _, expression := range []string{
		`load smoothed`, `increase(load[5m] smoothed)`, `load smoothed offset 15s`, `max_over_time((load smoothed)[1m:15s] offset -1m)`,
		`load offset (1m - 6m)`, `max_over_time(load[1m] offset -max_of(step(), 5m))`, `max_over_time(load[1m:15s] offset (-5 * 1m))`,
		`max_over_time((load @ end() offset -5m)[1m:15s] offset 5m)`,
	} {
		t.Run(expression, func(t *testing.T) {
			t.Parallel()
			node := startNode(rulestest.NewFixture(t, fmt.Sprintf(`groups: [{name: a, rules: [{record: r, expr: 'sum(%s)'}]}]`, expression)))
			for step := range int64(120) {
				if sampleStep := step - 39; sampleStep >= 0 && sampleStep%16 == 0 {
					node.Write("load", "a", startTime+sampleStep*pane, float64(sampleStep))
				}
				node.Advance(startTime + step*pane)
			}
			stored, err := node.ReadSeries(t.Context(), node.GetPublished(), startTime, ruleset.NewNameMatcher("r"))
			require.NoError(t, err)
			require.Len(t, stored, 1)
			require.Greater(t, node.getStoredTime("r"), startTime+32*pane)
			for time := startTime; time <= node.getStoredTime("r"); time += pane {
				evaluate := func(text string) []float64 {
					result, err := node.Queries.Range(t.Context(), query.Request{Query: "sum(" + text + ") or vector(-1)", Start: time, End: time, Step: pane})
					require.NoError(t, err)
					return result.Matrix.Values
				}
				require.Equal(t, evaluate(expression), evaluate("r"), "step %d", (time-startTime)/pane)
			}
		})
	}
}

// A limit: as in Prometheus, a point is final before a much later sample exists.
func TestStoredPointIgnoresASampleAtALaterFixedTime(t *testing.T) {
	const fixedTime = startTime + 120*pane
	node := startNode(rulestest.NewFixture(t, fmt.Sprintf(`groups: [{name: a, rules: [{record: r, expr: 'sum(load @ %d) or vector(-1)'}]}]`, fixedTime/1000)))
	node.RunLoads(0, slices.Repeat([]float64{2}, 121)...)
	require.Equal(t, map[string]float64{`{__name__="r"}`: 2}, node.QueryInstant("r"))
	require.Equal(t, map[string]float64{`{__name__="r"}`: -1}, node.QueryInstant("r offset 30m"))
}

// longLateness is a fixture whose lateness window is two hours.
type longLateness struct{ *rulestest.Fixture }

func (l longLateness) GuessEpoch() topology.Published {
	return topology.Published{Epoch: l.Epoch(), Lateness: 7200_000}
}

func (l longLateness) ReadEpoch(context.Context) (topology.Published, error) {
	return l.GuessEpoch(), nil
}

func TestPointsAreStoredOnlyAfterALongLatenessWindow(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`)
	node, config := startNode(f), f.NewConfig(0)
	config.Summaries, config.Views, config.Epochs = node.GetCatalog(), node.GetViews(), longLateness{f}
	node.Queries = query.NewEngine(config)
	for step := int64(0); step <= 1200; step += 10 {
		f.Write("load", "a", startTime+step*pane, 1)
		if step >= 470 {
			f.AppendWithFlags(labels.FromStrings("__name__", "load", "instance", "late"), startTime+(step-470)*pane, 100, store.BypassLateness)
		}
		f.Publish(startTime + step*pane)
		node.storeFinalPoints(t.Context(), longLateness{f}.GuessEpoch())
	}
	stored, err := node.ReadSeries(t.Context(), f.GetPublished(), startTime, ruleset.NewNameMatcher("r"))
	require.NoError(t, err)
	require.InDelta(t, 710, len(stored[0].Values), 10)
	require.Equal(t, []float64{101}, slices.Compact(stored[0].Values))
	require.Equal(t, node.QueryRange("sum(load)"), node.QueryRange("sum(r)"))
	require.Equal(t, node.QueryRange("sum_over_time(sum(load)[3h:15s])"), node.QueryRange("sum_over_time(r[3h])"))
}

func TestStoredAndUnstoredPointsAreAllPoints(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(load)}]}]`)
	node := startNode(f)
	var expected []float64
	for step := range int64(100) {
		f.Write("load", "a", startTime+step*pane, float64(step))
		node.Advance(startTime + step*pane)
		expected = append(expected, float64(step))
	}
	stored, err := node.ReadSeries(t.Context(), f.GetPublished(), 0, ruleset.NewNameMatcher("r"))
	require.NoError(t, err)
	require.NoError(t, node.VisitUnstoredPoints(t.Context(), f.GetPublished(), func(points []summary.Series) error {
		stored[0].Values = append(stored[0].Values, points[0].Values...)
		return nil
	}))
	require.Equal(t, expected, stored[0].Values)
}

func TestSeriesThatAClientWritesUnderARecordedNameAreSelected(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}]}]`)
	node := startNode(f)
	for step := range int64(80) {
		f.Write("load", "a", startTime+step*pane, 1)
		f.Write("r", "client", startTime+step*pane, 10)
		node.Advance(startTime + step*pane)
	}
	require.Equal(t, node.QueryRange("vector(11)"), node.QueryRange("sum(r)"))
}

func TestFailedStepHasNoPoints(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load, labels: {instance: same}}, {record: joined, expr: load + on () vector(0)}]}]`)
	node := startNode(f)
	f.Write("load", "a", startTime, 1)
	f.Write("load", "b", startTime+pane, 1)
	f.Write("load", "b", startTime+2*pane, matrix.Absent)
	f.Publish(startTime + 3*pane)
	for _, name := range []string{"r", "joined"} {
		require.Equal(t, node.QueryRange("count(load) == 1"), node.QueryRange("sum(count_over_time("+name+"[15s]))"))
		require.Equal(t, node.QueryRange("vector(1)"), node.QueryRange("sum("+name+")"), "a failed step writes no stale marker")
	}
}

func TestNativeHistogramsAreRecorded(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum(latency)}]}]`)
	f.Publish(startTime - pane)
	node := startNode(f)
	for step := range int64(60) {
		count := float64(step + 1)
		f.AppendHistogram(labels.FromStrings("__name__", "latency", "instance", "a"), startTime+step*pane, &histogram.FloatHistogram{Count: count, ZeroCount: count})
		node.Advance(startTime + step*pane)
	}
	require.Equal(t, node.QueryRange("histogram_count(sum(latency))"), node.QueryRange("histogram_count(r)"))
}

// Under histogram_count, Prometheus finds the resets of a gauge histogram by its count alone.
func TestCountOfARateOverRecordedGaugeHistogramsEqualsThatOverSamples(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: latency}]}]`)
	f.Publish(startTime - pane)
	node := startNode(f)
	for step := range int64(8) {
		first, second := float64(step%2), float64(2*step+2)
		f.AppendHistogram(labels.FromStrings("__name__", "latency", "instance", "a"), startTime+step*pane, &histogram.FloatHistogram{
			CounterResetHint: histogram.GaugeType, Count: first + second, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{first, second},
		})
		node.Advance(startTime + step*pane)
	}
	for _, text := range []string{"histogram_count(rate(%s[1m]))", "histogram_count(sum(increase(%s[1m])))", "histogram_count(irate(%s[1m] offset 15s))"} {
		require.Equal(t, node.QueryInstant(fmt.Sprintf(text, "latency")), node.QueryInstant(fmt.Sprintf(text, "r")), text)
	}
}

// A rule reads its histograms with or without their buckets, whatever a query applies to its name.
func TestQueryOfARecordedNameKeepsHowItsRuleReadsBuckets(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: rates, expr: 'rate(latency[1m])'}, {record: resets, expr: 'latency * resets(latency[1m])'},
		{record: counts, expr: 'histogram_count(rate(latency[1m]))'}, {record: copy, expr: counts * 1}]}]`)
	f.Publish(startTime - pane)
	node := startNode(f)
	for step := range int64(8) {
		first, second := float64(step%2), float64(2*step+2)
		f.AppendHistogram(labels.FromStrings("__name__", "latency", "instance", "a"), startTime+step*pane, &histogram.FloatHistogram{
			CounterResetHint: histogram.GaugeType, Count: first + second, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{first, second},
		})
		node.Advance(startTime + step*pane)
	}
	// A fixed time is never expanded.
	fixedTime := fmt.Sprint(" @ ", node.Epoch().Watermark/1000)
	for _, text := range []string{
		"histogram_count(rates%s)", "histogram_count(sum(rates%s))", "histogram_avg(resets%s)", "sum(counts%s)", "sum(max_over_time(counts[30s]%s))",
		"sum(counts%s offset 15s)", "sum(min_over_time(copy[30s]%s))", `count_values("value", copy%s)`, "sum(last_over_time((counts%s)[15s:15s]))",
	} {
		require.Equal(t, node.QueryInstant(fmt.Sprintf(text, fixedTime)), node.QueryInstant(fmt.Sprintf(text, "")), text)
	}
}

func TestLabelAPIsListUnstoredSeries(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.RecordingRules)
	node := startNode(f)
	f.Write("load", "a", startTime, 5)
	f.Publish(startTime)
	request := query.MetadataRequest{Start: math.MinInt64, End: math.MaxInt64}
	names, err := node.Queries.LabelValues(t.Context(), "__name__", request)
	require.NoError(t, err)
	require.Equal(t, []string{"chain:sum", "host:high", "load", "shared"}, names.Values)

	request.Selectors = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "host:high")}}
	series, err := node.Queries.Series(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []labels.Labels{labels.FromStrings("__name__", "host:high", "instance", "a")}, series.Series)
	names, err = node.Queries.LabelNames(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []string{"__name__", "instance"}, names.Values)
}

// firstEpochRead is the query.Epochs of a node that receives its documents during that read.
type firstEpochRead struct {
	*rulestest.Fixture
	document []byte
}

func (firstEpochRead) GuessEpoch() topology.Published { return topology.Published{} }

func (r firstEpochRead) ReadEpoch(ctx context.Context) (topology.Published, error) {
	r.Documents.Store(ruleset.DocumentKey, r.document)
	return r.Fixture.ReadEpoch(ctx)
}

func TestQueryUsesTheRulesThatArriveWithItsEpoch(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.RecordingRules)
	node := startNode(f)
	f.Write("load", "a", startTime, 5)
	f.Publish(startTime)
	expected := node.QueryRange(`sum(load)`)

	config := f.NewConfig(0)
	document, _ := f.GetDocument(ruleset.DocumentKey)
	config.Summaries, config.Views, config.Epochs = node.GetCatalog(), node.GetViews(), firstEpochRead{f, document}
	node.Queries = query.NewEngine(config)
	f.Documents.Delete(ruleset.DocumentKey)
	require.Equal(t, expected, node.QueryRange(`sum(host:high)`))
}

func TestLookaheadIsThatOfTheLongestPathOfInputs(t *testing.T) {
	set := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [
  {record: first, expr: load smoothed}, {record: second, expr: load offset -1m}, {record: shifted, expr: first offset -2m},
  {record: total, expr: first + second + shifted}]}]`)).GetRuleSet()
	require.EqualValues(t, 7*60_000, set.CurrentRules[3].Lookahead)
}

func TestLookaheadCoversEveryPathThroughACycle(t *testing.T) {
	set := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [
  {record: filled, expr: load offset -1m or previous}, {record: previous, expr: filled}, {record: shifted, expr: previous offset -2m},
  {record: total, expr: filled + shifted}]}]`)).GetRuleSet()
	require.GreaterOrEqual(t, set.CurrentRules[3].Lookahead, int64(3*60_000))
}
