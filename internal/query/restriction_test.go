package query_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/query/restrict"
)

// newRestrictedReference returns a reference that has only those series of cluster that match any of selectors.
func newRestrictedReference(cluster *querytest.Cluster, selectors [][]*labels.Matcher) *querytest.Reference {
	reference := querytest.NewReference()
	for _, series := range cluster.Reference.Select() {
		if !slices.ContainsFunc(selectors, func(matchers []*labels.Matcher) bool { return labels.Selector(matchers).Matches(series.Metric) }) {
			continue
		}
		for _, point := range series.Floats {
			reference.Add(series.Metric, point.T, point.F, nil)
		}
		for _, point := range series.Histograms {
			reference.Add(series.Metric, point.T, 0, point.H)
		}
	}
	reference.Publish(cluster.Epoch().Watermark)
	return reference
}

func TestRestrictedQueriesAgreeWithPrometheusOverTheAdmittedSeries(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		cluster, generator := newLoadedCluster(t, random), querytest.Generator{Random: random, IsComparable: true}
		for _, selectorTexts := range [][]string{
			{`{service="api"}`}, {`{instance=~"host-[12]", code!="500"}`}, {`{__name__=~"load|requests_total"}`}, {`{service="api"}`, `{service=~"d."}`},
			{`{service="api"}`, `{code="200"}`, `{instance="host-1", le!="2"}`}, {`{service="api"}`, `load`},
		} {
			selectors, err := cluster.Engines[0].ParseSelectors("extra_filters[]", selectorTexts)
			require.NoError(t, err)
			reference := newRestrictedReference(cluster, selectors)
			texts := []string{
				"load # {\n { instance = '}', # }\n} offset 1m # end", `{"load", a!="\ufffd"} @ end()`, `load offset (1m * 2)`, `load offset +(1m) * 2`, `load offset -1m * 2`,
				`absent(load{service="web"})`, `absent_over_time((unknown{service="api"}[1m]))`, `absent(orphan)`, `timestamp((load))`, `sum by (code) (rate((requests_total[1m + 1m] offset 1m)))`,
				`quantile_over_time(scalar(count(load)) / 10, load[2m])`, `predict_linear(load[5m], scalar(count(memory)))`, `quantile(1 / scalar(count(load)), load)`,
				`count({service=~".+"})`, `sum or offset`, `max_over_time(load[5m:1m] offset 1m)`, `max_over_time(load offset 1m[5m:1m])`, `max_over_time(rate(load[1m])[5m:1m])`,
				`sum by (service) (sum_over_time(load[2m]))`, `sum(sum_over_time(load[1m])) * absent(load{service="db"})`, `sum(sum_over_time(load[1m])) + sum(rate(requests_total[1m]))`,
			}
			for range 150 {
				texts = append(texts, generator.GenerateQuery(random.IntN(4)))
			}
			for _, text := range texts {
				request := generateRequest(random, text, cluster.Epoch().Watermark)
				expected := reference.Evaluate(t.Context(), request)
				request.Filter = restrict.NewFilter(selectors)
				result, err := querytest.Run(t.Context(), cluster.Engines[0], request)
				assert.NoError(t, querytest.CompareAnswer(expected, result, err, 1e-5), "%s as %s", text, describeRequest(request))
			}
		}
	})
}

func TestUnionThatIsTooLargeIsRefused(t *testing.T) {
	engine := querytest.NewCluster(t, querytest.Options{}).Engines[0]
	selectors, err := engine.ParseSelectors("extra_filters[]", []string{`{a="1"}`, `load`})
	require.NoError(t, err)
	text := strings.Repeat("predict_linear(x[1m], scalar(", 60) + "x" + strings.Repeat("))", 60)
	_, err = engine.Instant(t.Context(), query.Request{Query: text, Filter: restrict.NewFilter(selectors)})
	require.ErrorIs(t, err, compiler.ErrQueryTooComplex)
}

// The last bit is a known issue: 0.1 + 0.2 + 0.3 is 0.6 if it is rounded once.
func TestUnionWhoseRawSamplesDoNotFitRoundsASumTwice(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{})
	for index := range int64(20_000) {
		cluster.Append(labels.FromStrings("__name__", "cost", "team", "shop"), querytest.HistoryStart-2-index, 0)
	}
	cluster.Append(labels.FromStrings("__name__", "cost", "team", "shop"), querytest.HistoryStart-1, 0.1)
	cluster.Append(labels.FromStrings("__name__", "cost", "team", "shop"), querytest.HistoryStart, 0.2)
	cluster.Append(labels.FromStrings("__name__", "cost", "project", "cart"), querytest.HistoryStart, 0.3)
	cluster.Publish(querytest.HistoryStart)
	for maxMemoryBytes, expected := range map[int64]float64{64 << 20: 0.6, 256 << 10: 0.6000000000000001} {
		config := cluster.NewConfig(0)
		config.Limits.MaxMemoryBytes = maxMemoryBytes
		engine := query.NewEngine(config)
		selectors, err := engine.ParseSelectors("extra_filters[]", []string{`{team="shop"}`, `{project="cart"}`})
		require.NoError(t, err)
		result, err := engine.Instant(t.Context(), query.Request{Query: "sum(sum_over_time(cost[1m]))", Filter: restrict.NewFilter(selectors)})
		require.NoError(t, err)
		require.Equal(t, expected, querytest.ConvertResult(result).(promql.Vector)[0].F)
	}
}
