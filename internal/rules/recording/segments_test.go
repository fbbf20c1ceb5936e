package recording

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
)

func TestSegments(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, interval: 30s, rules: [{record: r, expr: 'sum by (instance) (load)'}]}]`)
	node := startNode(f)
	const watermark = startTime + 600*pane
	for time := startTime; time <= watermark; time += 10 * pane {
		f.Write("load", "a", time, 1)
		node.Advance(time)
	}
	describeSegments := func(text string, length, interval int64) (descriptions []string) {
		segments, err := node.GetViews().Rewrite(t.Context(), f.GetPublished(), text, ruleset.ListSteps(watermark-length, watermark, interval))
		require.NoError(t, err)
		for _, segment := range segments {
			descriptions = append(descriptions, fmt.Sprint(segment.Text, " ", segment.UsesViews))
		}
		return descriptions
	}
	require.Empty(t, describeSegments(`sum(load) + r{job="none"}`, 3600_000, pane))
	require.Equal(t, []string{`max(sum by (instance) (load{instance="a"})) false`}, describeSegments(`max(r{instance="a"})`, 300_000, 60_000))
	require.Equal(t, []string{`max(r) false`, `last_over_time(max((sum by (instance) (load)))[30s:30s]) false`}, describeSegments(`max(r)`, 3600_000, pane))
	require.Equal(t, []string{`max(r) false`, `max(sum by (instance) (load)) false`}, describeSegments(`max(r)`, 7200_000, 60_000))
	require.Equal(t, []string{`quantile(0.5, r) false`, `quantile(0.5, sum by (instance) (load)) false`}, describeSegments(`quantile(0.5, r)`, 3600_000, 60_000))
	require.Equal(t, []string{`r offset 2h false`}, describeSegments(`r offset 2h`, 3600_000, pane))
	require.Equal(t, []string{`avg_over_time(r[30d]) false`, `avg_over_time(r[30d]) true`}, describeSegments(`avg_over_time(r[30d])`, 3600_000, pane))
}

func TestWildcardAggregationStaysInThePartitions(t *testing.T) {
	const seriesCount = 5000
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: 'job:load', expr: 'sum by (job) (load)'}, {record: 'job:up', expr: 'sum by (job) (up)'}]}]`)
	node, config := startNode(f), f.NewConfig(0)
	config.Summaries, config.Views, config.Limits.MaxMemoryBytes = node.GetCatalog(), node.GetViews(), 64<<10
	node.Queries = query.NewEngine(config)
	for i := range seriesCount {
		f.Cluster.Append(labels.FromStrings("__name__", "load", "instance", strconv.Itoa(i), "job", "recorded"), startTime, 2)
		f.Cluster.Append(labels.FromStrings("__name__", "other", "instance", strconv.Itoa(i), "job", "wide"), startTime, 2)
	}
	node.Advance(startTime)
	for text, expected := range map[string]float64{
		`count({job="wide"})`: seriesCount, `sum({job="wide"})`: 2 * seriesCount,
		`count({job="recorded"})`: seriesCount + 1, `max({job="recorded"} > 1)`: 2 * seriesCount,
	} {
		require.Equal(t, map[string]float64{"{}": expected}, node.QueryInstant(text), text)
	}
}

// unrewrittenViews hides the Rewrite method.
type unrewrittenViews struct{ query.Views }

func TestRewriteChangesNoAnswer(t *testing.T) {
	longtest.Skip(t)
	const duration = 900_000
	for seed := range scaleSeedCount(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			generator := querytest.Generator{Random: random}
			f := rulestest.NewFixture(t, fmt.Sprintf(`groups:
- {name: a, interval: %ds, rules: [{record: first, expr: %q, labels: {zone: east}}, {record: first, expr: %q}]}
- {name: b, interval: %ds, rules: [{record: second, expr: %q}]}`,
				[]int{15, 30, 20}[random.IntN(3)], generator.GenerateVector(1), generator.GenerateVector(random.IntN(3)),
				[]int{15, 60}[random.IntN(2)], strings.ReplaceAll(generator.GenerateVector(2), "load", "first")))
			node, config := startNode(f), f.NewConfig(0)
			config.Summaries, config.Views = node.GetCatalog(), unrewrittenViews{node.GetViews()}
			unrewritten, writes := query.NewEngine(config), querytest.GenerateHistory(random, 3, duration)
			for now := querytest.HistoryStart; now <= querytest.HistoryStart+duration+60_000; now += 60_000 {
				writes = f.Replay(writes, now)
				node.Advance(now)
			}
			for range 25 {
				text := strings.NewReplacer("requests_total", "first", "load", "first", "errors_total", "second", "wide", "second").Replace(generator.GenerateQuery(random.IntN(3)))
				request := query.Request{Query: text, Start: querytest.HistoryStart, End: querytest.HistoryStart + duration, Step: []int64{0, pane, 60_000, 37_000}[random.IntN(4)]}
				request.Time = new(request.End - 1234*random.Int64N(2))
				expected := querytest.FormatData(querytest.Run(t.Context(), unrewritten, request))
				require.Equal(t, expected, querytest.FormatData(querytest.Run(t.Context(), node.Queries, request)), "%s at step %d with %v", text, request.Step, node.GetRuleSet().Rules)
			}
		})
	}
}

func TestRestartAfterADeletionKeepsTheExpansionExact(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'sum by (instance) (load)'}]}]`)
	node := startNode(f)
	const watermark = startTime + 200*pane
	for time := startTime; time <= watermark; time += 10 * pane {
		f.Write("load", "a", time, 1)
		f.Write("other", "a", time, 1)
		if time == startTime+80*pane {
			f.DeleteSeries("other")
		}
		node.Advance(time)
	}
	getExactTime := func() int64 {
		segments, err := node.GetViews().Rewrite(t.Context(), f.GetPublished(), `max(r)`, ruleset.ListSteps(startTime, watermark, pane))
		require.NoError(t, err)
		require.Len(t, segments, 2)
		return segments[1].ExactFrom
	}
	expected := getExactTime()
	require.Greater(t, expected, startTime+40*pane)
	require.Less(t, expected, startTime+80*pane)
	node.StopNode()
	node = startNode(f)
	require.Equal(t, expected, getExactTime())
}

// The two names are two series in the window, and so duplicates once a function drops them.
func TestUnionInASubqueryKeepsRecordedNamesApart(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: low, expr: 'sum(load) < 5'}, {record: high, expr: 'sum(load) >= 5'}]}]`)
	node := startNode(f)
	for step := range int64(10) {
		f.Write("load", "a", startTime+step*pane, float64(step))
		node.Advance(startTime + step*pane)
	}
	_, err := querytest.Run(t.Context(), node.Queries, query.Request{Query: `max_over_time((low or high)[2m:15s])`})
	require.ErrorContains(t, err, "same labelset")
	require.Equal(t, map[string]float64{"{}": 9}, node.QueryInstant(`max_over_time((low or high)[1m:15s])`))
}
