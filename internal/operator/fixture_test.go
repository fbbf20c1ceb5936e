package operator_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

const (
	pane   = topology.PaneWidth
	minute = 4 * pane
	start  = querytest.HistoryStart
)

// fixture is real stores, a reference copy of their samples, and an Evaluator.
type fixture struct {
	*querytest.Cluster
	t         *testing.T
	evaluator *operator.Evaluator
	// uncachedEvaluator gets no recurring request.
	uncachedEvaluator *operator.Evaluator
}

func newFixture(t *testing.T, partitionCount int, config operator.Config) *fixture {
	evaluator := operator.New(config)
	t.Cleanup(evaluator.Close)
	return &fixture{querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: partitionCount}), t, evaluator, operator.New(operator.Config{})}
}

// evaluateAt evaluates at epoch, with corrections from previous if that is given.
func (f *fixture) evaluateAt(requests []operator.Request, epoch topology.Epoch, previous ...topology.Epoch) []operator.Result {
	partitions := make([]operator.Partition, len(f.Stores))
	for i, partition := range f.Stores {
		reader, err := partition.OpenReader(epoch, tenant.Anonymous)
		require.NoError(f.t, err)
		defer reader.Close()
		partitions[i] = operator.Partition{ID: topology.PartitionID(i), Reader: reader}
		for _, earlier := range previous {
			partitions[i].Previous, err = partition.OpenReader(earlier, tenant.Anonymous)
			require.NoError(f.t, err)
			defer partitions[i].Previous.Close()
		}
	}
	return f.evaluator.EvaluateRequests(f.t.Context(), partitions, requests)
}

func (f *fixture) evaluate(request operator.Request) operator.Result {
	return f.evaluateAt([]operator.Request{request}, f.Epoch())[0]
}

// rebuildAt is evaluateAt with an Evaluator that has nothing cached.
func (f *fixture) rebuildAt(requests []operator.Request, epoch topology.Epoch) []operator.Result {
	uncached := fixture{f.Cluster, f.t, f.uncachedEvaluator, nil}
	return uncached.evaluateAt(requests, epoch)
}

func (f *fixture) rebuild(request operator.Request) operator.Result {
	return f.rebuildAt([]operator.Request{request}, f.Epoch())[0]
}

// listLastPanes returns count steps that end at the watermark.
func (f *fixture) listLastPanes(count int) matrix.Steps {
	return matrix.Steps{Start: f.Epoch().Watermark - int64(count-1)*pane, Interval: pane, Count: count}
}

func newRequests(summaries []compiler.Summary, template operator.Request) []operator.Request {
	requests := make([]operator.Request, len(summaries))
	for i, summary := range summaries {
		requests[i] = template
		requests[i].Summary = summary
	}
	return requests
}

func finalizeResult(result operator.Result) (*query.Result, error) {
	if result.Err != nil {
		return nil, result.Err
	}
	output := cell.Output{}
	if result.Table.Spec().Merge == cell.Sketch {
		output = cell.Output{Function: cell.OutputQuantile, Quantile: 0.7}
	}
	points, err := result.Table.Finalize(output)
	return &query.Result{Type: parser.ValueTypeMatrix, Matrix: points}, err
}

// formatResult prints every digit of a result.
func formatResult(result operator.Result) string { return querytest.FormatData(finalizeResult(result)) }

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// generator writes local expressions over the metrics of querytest.GenerateHistory.
type generator struct {
	querytest.Generator
	// includesRoundedSums allows the sums that Prometheus does not compute exactly.
	includesRoundedSums bool
}

func (g generator) pick(choices ...string) string { return pick(g.Random, choices...) }

func (g generator) generateRange() string {
	return fmt.Sprintf("%s[%s]%s", g.GenerateSelector(), g.pick("15s", "45s", "1m", "80s", "5m", "11m", "20001ms"), g.pick("", "", "", " offset 37s"))
}

func (g generator) generateLeaf() string {
	if g.Random.IntN(3) == 0 {
		return fmt.Sprintf(g.pick("%s", "%s", "%s offset 1m", "timestamp(%s)"), g.GenerateSelector())
	}
	if g.includesRoundedSums && g.Random.IntN(3) == 0 {
		return fmt.Sprintf(g.pick("sum_over_time(%s)", "avg_over_time(%s)"), g.pick(g.generateRange(), "wide[2m]"))
	}
	return fmt.Sprintf(g.pick("rate(%s)", "rate(%s)", "increase(%s)", "irate(%s)", "delta(%s)", "idelta(%s)", "deriv(%s)",
		"predict_linear(%s, 600)", "changes(%s)", "resets(%s)", "count_over_time(%s)", "min_over_time(%s)", "max_over_time(%s)",
		"first_over_time(%s)", "last_over_time(%s)", "present_over_time(%s)", "stddev_over_time(%s)", "stdvar_over_time(%s)",
		"quantile_over_time(0.9, %s)", "quantile_over_time(0.5, %s)", "quantile_over_time(2, %s)"), g.generateRange())
}

func (g generator) generateOperator() string {
	return g.pick("+", "-", "*", "/", "%", ">", "<", ">=", "<=", "==", "!=", "> bool", "!= bool")
}

func (g generator) generateLocal(depth int) string {
	if depth == 0 {
		return g.generateLeaf()
	}
	input := "(" + g.generateLocal(g.Random.IntN(depth)) + ")"
	switch g.Random.IntN(8) {
	case 7:
		return fmt.Sprintf(g.pick("count_over_time(%s[2m:20s])", "last_over_time(%s[1m:7s] offset 50s)", "delta(%s[3m:])", "changes(%s[90s:15s])"), input)
	case 0:
		return fmt.Sprintf(g.pick("-%s", "abs%s", "sqrt%s", "ln%s", "sgn%s", "round(%s, 0.3)", "round%s", "clamp(%s, 1, 4)", "clamp(%s, 4, 1)",
			"clamp_min(%s, time() %% 7)", "clamp_max(%s, 2)", "timestamp(%s + 1)", "deg%s", "%s ^ 2", "%s atan2 3",
			"days_in_month(clamp(%s, 0, 50) * 2e6 > 0)", "day_of_week(clamp(%s, 0, 50) * 1e5 > 0)"), input)
	case 1:
		operands := []string{input, g.pick("3", "0.5", "-1", "NaN", "(time() % 4)", "(2 > bool 1)")}
		first := g.Random.IntN(2)
		return operands[first] + " " + g.generateOperator() + " " + operands[1-first]
	case 2:
		return fmt.Sprintf(g.pick(`label_replace(%s, "class", "${1}xx", "code", "(.).*")`, `label_replace(%s, "code", "", "code", "[45].*")`,
			`label_replace(%s, "__name__", "m$1", "code", "(.+)")`, `label_join(%s, "code", "-", "service", "zone")`), input)
	case 3:
		grouping := g.pick("by (instance)", "by (instance, code)", "by (__name__, instance)", "without (code)", "without ()")
		if g.includesRoundedSums {
			return g.pick("sum ", "avg ", "max ") + grouping + " " + input
		}
		return fmt.Sprintf(g.pick("min %s (%s + 0)", "max %s (%s + 0)", "count %s %s", "group %s %s", "sum %s (ceil(clamp(%s, -99, 99)))"), grouping, input)
	}
	matching, right := g.pick("", "", "on (instance)", "on (instance, code)", "ignoring (code)", "ignoring (service, zone)"), g.generateLocal(g.Random.IntN(depth))
	if g.Random.IntN(3) == 0 {
		return fmt.Sprintf("%s %s %s (%s)", input, g.pick("and", "or", "unless"), matching, right)
	}
	if matching != "" {
		matching += g.pick("", " group_left ()", " group_right ()", " group_left (zone)", " group_right (service)")
	}
	return fmt.Sprintf("%s %s %s (%s)", input, g.generateOperator(), matching, right)
}

func (g generator) generateSummary() compiler.Summary {
	summary := compiler.Summary{Local: g.generateLocal(g.Random.IntN(3))}
	summary.Merge = pick(g.Random, cell.Sum, cell.Sum, cell.Sum, cell.Count, cell.Min, cell.Max, cell.TopK, cell.Sketch, cell.Rows)
	switch summary.Merge {
	case cell.Rows:
		return summary
	case cell.TopK:
		summary.K = 2
	case cell.Sketch:
		summary.Local = g.generateRange()
	}
	summary.Grouping = pick(g.Random, nil, []string{"service"}, []string{"code", "instance"}, []string{"__name__", "code"})
	summary.Without = g.Random.IntN(4) == 0
	return summary
}
