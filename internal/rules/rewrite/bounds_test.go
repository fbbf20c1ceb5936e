package rewrite

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
)

func findNoRules([]*labels.Matcher) []*Rule { return nil }

func TestSomeConditionsHaveNoCertainRows(t *testing.T) {
	for _, text := range []string{
		`avg(load) > 1`, `sum(load) > 1`, `max(load) < 1`, `min(load) > 1`, `stddev(up) > 1`, `count(load) == 3`, `topk(1, load) > 1`,
		`sum(rate(requests[1m])) < 1`, `sum(rate(errors[1m])) / sum(rate(requests[1m])) > 0.1`, `-1 * max(load) > 3`, `absent(load)`,
		`load unless on () topk(1, up)`, `max(load) * min(load) > 3`, `(max(load > 2) or vector(0)) > 1`, `(sum(load) or vector(0)) < 1`, `max(load) > 3 or avg(load) > 1`, `up unless on () avg(load) > 1`, `load > scalar(max(load))`, `(count(load) > bool 3) > 0`,
	} {
		require.Nil(t, SelectCertainRows(parseExpression(t, text), IncompleteSeries{"instance", []string{"a"}, time.Minute}, findNoRules), text)
	}
}

// Prometheus's engine evaluates the certain rows over the first samples of two hosts, and the condition over all samples.
func TestNoSampleOfTheIncompleteInstancesRemovesACertainRow(t *testing.T) {
	const hostCount, stepCount, interval, knownStepCount = 9, 12, 15_000, 4
	for _, text := range []string{
		`max(load) > 3`, `3 < max by (zone) (load)`, `min(load) <= -3`, `count(load > 0) > 3`, `count by (zone) (load > 0) < 4`, `count(load > 2)`,
		`count(up == 0) / count(up) > 0.3`, `100 * count(up == 0) / count(up) < 60`, `avg(up) < 0.6`, `1 - avg(avg_over_time(up[30s])) > 0.3`,
		`sum(up) < 6`, `sum(load > bool 0) >= 4`, `quantile(0.5, load) > -1`, `quantile(0.3, load) < 1`, `sum(rate(requests[1m])) > 1`,
		`max(sum by (zone) (rate(requests[1m]))) > 0.6`, `count(up) - count(up == 1) > 2`, `max(up) < 1 or min(load) < -3`,
		`load > 2 and on (zone) count by (zone) (up == 0) > 1`, `count(load > 0) > count(load < 0)`,
		`max(load) * 100 > 300`, `max(load) / -2 < -1`, `-2 * min(load) > 5`, `-max(load) < -3`, `round(sum(rate(requests[1m]))) > 1`, `sqrt(count(load > 0)) < 2.5`,
		`up == 0 unless on (zone) avg by (zone) (up) < 0.3`, `max by (zone) (load) > 2 unless on (zone) (up{instance="host.0"} == 0 and load > 3)`, `max(load) > 2 unless count(up == 0) / count(up) > 0.6`,
		`count(up == 0) / scalar(count(up)) > 0.3`, `load > scalar(count(up == 0))`, `count(count by (instance) (load > 0)) < 5`, `count(sum by (instance) (load) > 1) < 4`,
		`max_over_time(max(load)[1m:15s]) > 3`, `min_over_time(count(load > 2)[1m:15s]) > 1`, `avg_over_time(count(load > 2)[1m:15s]) < 4`, `count(load > 0) != 4`,
		`absent(count(up == 0) > 5)`, `max(avg by (zone) (up)) < 0.9`, `count(count by (zone) (load > 3)) < 3`,
		`max(load) / (2 * 2) > 0.7`, `max(load) / 2^2 > 0.7`, `max(load) * -(1 + 1) < -6`, `count(load > 0) / (1 - 3) > -2.5`,
		`(count(load > 2) or vector(0)) > 1`, `(count(load > 3) or vector(0)) < 3`, `(count(load > 3) or on () vector(3)) > 1`, `(count(load > 3) or vector(9)) < 4`, `(sum(up == 1 and load > 2) or vector(0)) < 3`,
		`(count by (zone) (load > 3) or count by (zone) (up)) > 2`, `(count by (zone) (load > 3) or count by (zone) (up)) < 3`, `(sum(rate(requests[1m]) > 0.3) or vector(1)) > 0.5`,
		`sum_over_time(count(load > 3)[1m:15s]) > 3`, `sum_over_time(count(load > 3)[1m:15s]) < 12`, `avg_over_time(count(load > 3)[1m:15s]) > 1`, `max_over_time(count(load > 3)[1m:15s]) < 4`,
		`last_over_time(count(load > 3)[1m:15s]) > 1`, `min_over_time(count(load > 3)[1m:15s]) < 4`, `avg_over_time((up and on () count(load > 3))[1m:15s]) > 0`, `sum_over_time(sum(up == 1 and load > 2)[1m:15s]) < 10`,
	} {
		certainCount := 0
		for seed := range uint64(20) {
			random, partial, final := rand.New(rand.NewPCG(seed, 0)), querytest.NewReference(), querytest.NewReference()
			for host := range hostCount {
				requestCount := 0.0
				for step := range int64(stepCount) {
					scale := 1.0
					if host < 2 {
						scale = 1000
					}
					requestCount += scale * float64(random.IntN(6)*random.IntN(2)) * 2
					for name, value := range []float64{scale * float64(random.IntN(9)-4), float64(random.IntN(2)), requestCount} {
						series := labels.FromStrings("__name__", []string{"load", "up", "requests"}[name], "instance", fmt.Sprint("host.", host), "zone", fmt.Sprint(host%2))
						if final.Add(series, querytest.HistoryStart+step*interval, value, nil); host >= 2 || step < knownStepCount {
							partial.Add(series, querytest.HistoryStart+step*interval, value, nil)
						}
					}
				}
			}
			listPoints := func(reference *querytest.Reference, text string) (points []string) {
				request := query.Request{Query: text, Start: querytest.HistoryStart, End: querytest.HistoryStart + (stepCount-1)*interval, Step: interval}
				reference.Publish(request.End)
				rows, err := reference.Evaluate(t.Context(), request).Matrix()
				require.NoError(t, err, text)
				for _, row := range rows {
					for _, point := range row.Floats {
						points = append(points, fmt.Sprint(row.Metric, point.T))
					}
				}
				return points
			}
			bounded := SelectCertainRows(parseExpression(t, text), IncompleteSeries{"instance", []string{"host.0", "host.1"}, 10 * time.Minute}, findNoRules)
			require.NotNil(t, bounded, text)
			certain := listPoints(partial, compiler.FormatExpression(bounded))
			require.Subset(t, listPoints(final, text), certain, "%s with the seed %d", bounded, seed)
			certainCount += len(certain)
		}
		require.Positive(t, certainCount, text)
	}
}
