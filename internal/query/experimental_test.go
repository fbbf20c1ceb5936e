package query_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
)

// experimentTemplates have placeholders. limitk reads only selectors, whose order in Prometheus is that of their labels.
// So do aggregations whose parameter varies: over an operand with @, Prometheus evaluates that at the first step only.
var experimentTemplates = []string{
	`limitk GROUPING (2, SELECTOR)`, `limitk GROUPING (time() % 4, SELECTOR offset 1m)`, `limitk(2, SELECTOR @ end())`, `limitk(2, native_seconds)`,
	`limit_ratio(0.5, VECTOR)`, `limit_ratio GROUPING (-0.3, VECTOR)`, `limit_ratio(time() % 60 / 60, SELECTOR)`, `limit_ratio(0.5, rate(native_seconds[1m]))`,
	`sort_by_label(VECTOR, "service", "code")`, `sort_by_label_desc(VECTOR, "instance")`,
	`mad_over_time(RANGE)`, `double_exponential_smoothing(RANGE, 0.5, 0.25)`, `double_exponential_smoothing(RANGE, (1 + time() % 60) / 100, 0.25)`,
	`integral(RANGE)`, `integral(RANGE, time() % 3)`, `ts_of_first_over_time(RANGE)`, `ts_of_last_over_time(RANGE)`, `ts_of_min_over_time(RANGE)`, `ts_of_max_over_time(RANGE)`,
	`ts_of_last_over_time(native_seconds[1m])`, `(VECTOR) * max_of(time() % 60, 20)`, `vector(min_of(scalar(count(VECTOR)), time() % 7))`, `(VECTOR) > min_of(2, 3)`,
	`histogram_quantiles(sum by (le, service) (rate(latency_bucket[1m])), "q", 0.5, 0.99)`, `histogram_quantiles(latency_bucket, "instance", 0.5)`,
	`histogram_quantiles(rate(native_seconds[2m]), "code", 0.1, time() % 60 / 60)`, `histogram_quantiles(sum(native_seconds offset 1m), "service", 0.9)`,
}

// experimentContexts use the result of an experimental function, where a rewrite could move an operator across it.
var experimentContexts = []string{
	`INNER`, `INNER`, `count GROUPING (INNER)`, `max GROUPING (INNER)`, `(INNER) JOIN (VECTOR)`, `(VECTOR) JOIN (INNER)`, `count GROUPING ((INNER) JOIN (VECTOR))`,
	`max_over_time((INNER)[2m:20s])`, `last_over_time((INNER)[1m:] offset 1m)`, `timestamp(INNER)`, `absent(INNER)`, `label_replace(INNER, "a", "$1", "instance", "(.*)")`,
}

func generateExperiment(generator querytest.Generator) string {
	random := generator.Random
	text := strings.Replace(experimentContexts[random.IntN(len(experimentContexts))], "INNER", experimentTemplates[random.IntN(len(experimentTemplates))], 1)
	for _, placeholder := range []struct {
		name     string
		generate func() string
	}{
		{"GROUPING", generator.GenerateGrouping}, {"SELECTOR", generator.GenerateSelector}, {"JOIN", generator.GenerateJoinOperator},
		{"VECTOR", func() string { return generator.GenerateVector(random.IntN(2)) }},
		{"RANGE", func() string { return generator.GenerateRangeVector(random.IntN(2)) }},
	} {
		for strings.Contains(text, placeholder.name) {
			text = strings.Replace(text, placeholder.name, placeholder.generate(), 1)
		}
	}
	return text
}

func TestExperimentalFunctionsAgreeWithPrometheus(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		const queryCount = 400
		cluster, generator := newLoadedCluster(t, random), querytest.Generator{Random: random, IsComparable: true}
		config := cluster.NewConfig(0)
		config.Limits.AllowsExperiments = true
		engine, nonEmptyCount := query.NewEngine(config), 0
		queryable := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
			SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
				return query.NewSeriesSet(cluster.Reference.Select(matchers...))
			},
		}}
		for range queryCount {
			watermark := cluster.Epoch().Watermark
			request := generateRequest(random, generateExperiment(generator), watermark)
			if request.Step == 0 && request.Time == nil {
				request.Time = &watermark
			}
			expected := querytest.EvaluateOn(t.Context(), prometheusWithExperiments, queryable, request)
			// The second request can read what the first has cached.
			for attempt := range 2 {
				description := fmt.Sprintf("attempt %d of %s", attempt, describeRequest(request))
				result, err := querytest.Run(t.Context(), engine, request)
				requireEvaluated(t, err, description)
				if !assert.NoError(t, querytest.CompareAnswer(expected, result, err, 1e-9), description) {
					break
				} else if attempt == 0 && err == nil && result.Matrix.RowCount() > 0 {
					nonEmptyCount++
				}
			}
		}
		require.Greater(t, nonEmptyCount, queryCount/3)
	})
}

func TestFinalOperatorsStayWithinTheQueryLimits(t *testing.T) {
	const seriesCount, maxMemoryBytes = 2000, 16 << 20
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 2})
	for index := range seriesCount {
		cluster.Append(labels.FromStrings("__name__", "latency_bucket", "instance", fmt.Sprint(index), "le", "+Inf"), watermark-200_000, float64(index))
	}
	cluster.Publish(watermark)
	engine := newEngine(cluster, func(config *query.Config) {
		config.Limits.AllowsExperiments, config.Limits.MaxMemoryBytes = true, maxMemoryBytes
	})
	longName := strings.Repeat("a", 100_000)
	for text, expected := range map[string]error{
		`histogram_quantiles(latency_bucket, "` + longName + `", 0.5)`:       query.ErrMemoryLimit,
		`histogram_quantiles(latency_bucket, "quantile", time() / 1e10)`:     query.ErrMemoryLimit,
		`count_values("` + longName + `", latency_bucket)`:                   query.ErrMemoryLimit,
		`sort_by_label(latency_bucket` + strings.Repeat(`, "a"`, 1000) + `)`: compiler.ErrInvalidQuery,
	} {
		_, err := engine.Range(t.Context(), query.Request{Query: text, Start: watermark - 200_000, End: watermark, Step: 1000})
		require.ErrorIs(t, err, expected, "%.80s", text)
	}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	result, err := engine.Range(t.Context(), query.Request{Query: `limitk by (instance) (2000, latency_bucket)`, Start: watermark - 19_000, End: watermark, Step: 1000})
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Equal(t, seriesCount, result.Matrix.RowCount())
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<30), "k rows for each group and step would take 3.8 GB")
}

func TestRefusalOfARangeVectorNamesTheValueOfTheFlag(t *testing.T) {
	cluster := newSmallCluster(t)
	for index := range int64(10_000) {
		cluster.Append(newLabels("clock", "c"), watermark-index, 1)
	}
	cluster.Publish(watermark)
	engine := newEngine(cluster, func(config *query.Config) { config.Limits.MaxMemoryBytes = 65536 })
	_, err := engine.Instant(t.Context(), query.Request{Query: "clock[1h]"})
	require.ErrorContains(t, err, "--query-max-memory=65536 ")
}
