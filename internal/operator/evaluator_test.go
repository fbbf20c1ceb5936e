package operator_test

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/operator/vector"
)

func newLabels(name string, pairs ...string) labels.Labels {
	return labels.FromStrings(append(pairs, "__name__", name)...)
}

func (f *fixture) evaluateValues(request operator.Request) []float64 {
	f.t.Helper()
	result, err := finalizeResult(f.evaluate(request))
	require.NoError(f.t, err)
	return result.Matrix.Values
}

// appendHosts writes the value 1 for the metric m of the hosts in [from, to), and closes the pane.
func (f *fixture) appendHosts(timestamp int64, from, to int) {
	for host := from; host < to; host++ {
		f.Append(newLabels("m", "instance", fmt.Sprint(host), "zone", fmt.Sprint(host%2)), timestamp, 1)
	}
	f.Publish(timestamp)
}

func TestSumOverTimeIsRoundedOnce(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	for name, series := range map[string][][]float64{
		"narrow":   {{1 << 53, 1}, {-1 << 53, 0.25}},
		"wide":     {{1e100, 1e50, 1}, {-1e100, -1e50, 0.25}},
		"overflow": {{1e308, 1e308, 1}, {-1e308, -1e308, 0.25}},
	} {
		for shard, values := range series {
			for i, value := range values {
				f.Append(newLabels(name, "instance", "a", "shard", fmt.Sprint(shard)), start-int64(i), value)
			}
		}
	}
	f.Publish(start)
	for local, expected := range map[string]float64{
		`sum_over_time(narrow[1m])`:                            1.25,
		`sum_over_time(wide[1m])`:                              1.25,
		`sum_over_time(overflow[1m])`:                          1.25,
		`sum_over_time({__name__=~"narrow|none"}[1m])`:         1.25,
		`sum by (instance) (sum_over_time(narrow[1m])) * 2`:    2.5,
		`sum by (instance) ((sum_over_time(wide[1m]))) * 2`:    2.5,
		`sum_over_time(narrow[1m]) * 1`:                        0,
		`avg by (instance) (sum_over_time(narrow[1m]))`:        0,
		`avg_over_time(overflow{shard="0"}[1m]) / (1e308 / 3)`: 2,
	} {
		request := operator.Request{Summary: compiler.Summary{Local: local, Merge: cell.Sum}, Steps: f.listLastPanes(1)}
		assert.Equal(t, []float64{expected}, f.evaluateValues(request), local)
	}
}

func TestErrorsAffectOnlyTheirRequest(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	f.Append(newLabels("m", "instance", "a", "code", "1"), start, 1)
	f.Append(newLabels("m", "instance", "a", "code", "2"), start, 2)
	f.Append(newLabels("n", "instance", "a", "code", "1"), start, 3)
	f.Append(newLabels("n", "code", "1"), start, 4)
	f.AppendHistogram(newLabels("h", "instance", "a", "kind", "native"), start, tsdbutil.GenerateTestFloatHistogram(1))
	f.Append(newLabels("h", "instance", "a", "kind", "float"), start, 5)
	f.Publish(start)
	cases := []struct {
		local    string
		expected error
	}{
		{`m`, nil},
		{`n * 2`, nil},
		{`m + n`, operator.ErrNeedsGather},
		{`m + n{instance!=""}`, nil},
		{`sum by (instance) (n)`, operator.ErrNeedsGather},
		{`n{instance="a"} + on (instance) m`, vector.ErrDuplicateMatch},
		{`m + on (instance) n{instance="a"}`, vector.ErrDuplicateMatch},
		// Whether this is an error depends on the left side in the other partitions.
		{`none + on (instance) m`, operator.ErrNeedsGather},
		{`-{__name__=~"m|n",instance="a"}`, vector.ErrDuplicateLabelSet},
		{`label_replace(m, "x", "", "y", "(")`, vector.ErrInvalidArgument},
		{`h > 1`, operator.ErrNeedsRawSamples},
		{`h{kind="float"}`, nil},
		{`sum(m)`, operator.ErrNotLocal},
		{`m + on (code) n`, operator.ErrNotLocal},
		{`m @ 1`, operator.ErrNotLocal},
		{`rate(m[1m:] @ 1)`, operator.ErrNotLocal},
		{`label_join(m, "instance", "", "code")`, operator.ErrNotLocal},
	}
	for _, isRecurring := range []bool{false, true} {
		var requests []operator.Request
		for _, c := range cases {
			requests = append(requests, operator.Request{Summary: compiler.Summary{Local: c.local, Merge: cell.Max}, Steps: f.listLastPanes(1), Recurring: isRecurring})
		}
		for i, result := range f.evaluateAt(requests, f.Epoch()) {
			assert.ErrorIs(t, result.Err, cases[i].expected, cases[i].local)
			assert.Equal(t, cases[i].expected == nil, result.Table != nil, cases[i].local)
		}
	}
}

func TestMemoryLimits(t *testing.T) {
	f := newFixture(t, 2, operator.Config{Budget: budget.New(1 << 20)})
	f.appendHosts(start, 0, 1000)
	steps := matrix.Steps{Start: start - 999, Interval: 1, Count: 1000}
	results := f.evaluateAt([]operator.Request{
		{Summary: compiler.Summary{Local: "m", Merge: cell.Rows}, Steps: steps},
		{Summary: compiler.Summary{Local: "m", Merge: cell.Sum}, Steps: steps, MaxBytes: 1000},
		{Summary: compiler.Summary{Local: "m", Merge: cell.Sum}, Steps: steps},
	}, f.Epoch())
	require.ErrorIs(t, results[0].Err, operator.ErrMemoryLimit)
	require.ErrorContains(t, results[0].Err, "1048576 bytes")
	require.ErrorContains(t, results[1].Err, "1000 bytes")
	require.NoError(t, results[2].Err)
	require.Equal(t, 1000, results[2].SeriesCount)
	require.Positive(t, results[2].Work.GetCost())
	require.Zero(t, f.evaluator.GetTableBytes())
}

func TestResultOfManyStepsStopsAtItsMemoryLimit(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	const seriesCount, stepCount, cellBytes = 250, 200_000, 12
	for index := range seriesCount {
		f.Append(newLabels("m", "instance", "a", "pod", fmt.Sprint(index)), start, 1)
	}
	f.Publish(start)
	request := operator.Request{Summary: compiler.Summary{Local: "m", Merge: cell.Rows}, Steps: matrix.Steps{Start: start - (stepCount-1)*15_000, Interval: 15_000, Count: stepCount}, MaxBytes: 1 << 20}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.ErrorIs(t, f.evaluateAt([]operator.Request{request}, f.Epoch())[0].Err, operator.ErrMemoryLimit)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(seriesCount*stepCount*cellBytes/4))
}

func TestCancellation(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	request := operator.Request{Summary: compiler.Summary{Local: "m"}, Steps: f.listLastPanes(1)}
	require.ErrorIs(t, f.evaluator.EvaluateRequests(ctx, nil, []operator.Request{request})[0].Err, context.Canceled)
}

// An instance that is too large for one pass is evaluated in several.
func TestLargeInstance(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	const seriesCount, stepCount = 5000, 500
	for i := range seriesCount {
		f.Append(newLabels("m", "instance", "a", "pod", fmt.Sprint(i)), start-int64(i%stepCount), 2)
	}
	f.Publish(start)
	steps := matrix.Steps{Start: start - stepCount + 1, Interval: 1, Count: stepCount}
	for step, value := range f.evaluateValues(operator.Request{Summary: compiler.Summary{Local: "sum by (instance) (m * m)", Merge: cell.Rows}, Steps: steps}) {
		require.Equal(t, float64(4*seriesCount/stepCount*(step+1)), value)
	}
}

func newRecurringRequest(local string, timestamp int64) operator.Request {
	summary := compiler.Summary{Local: local, Merge: cell.Sum, Grouping: []string{"zone"}}
	return operator.Request{Summary: summary, Steps: matrix.Steps{Start: timestamp, Interval: pane, Count: 1}, Recurring: true}
}

func TestCacheBindsOnlyNewSeriesAndExpires(t *testing.T) {
	for _, local := range []string{"m", "m and m"} {
		f := newFixture(t, 1, operator.Config{})
		f.appendHosts(start, 0, 6000)
		require.Equal(t, []float64{3000, 3000}, f.evaluateValues(newRecurringRequest(local, start)))
		initial := f.evaluator.GetCacheBytes()
		require.Less(t, initial, int64(6000*20))

		f.appendHosts(start+pane, 0, 6000)
		require.Equal(t, []float64{3000, 3000}, f.evaluateValues(newRecurringRequest(local, start+pane)))
		require.Equal(t, initial, f.evaluator.GetCacheBytes())

		f.appendHosts(start+2*pane, 0, 6001)
		require.Equal(t, []float64{3001, 3000}, f.evaluateValues(newRecurringRequest(local, start+2*pane)))
		require.Less(t, f.evaluator.GetCacheBytes()-initial, int64(1000))

		familyCount, bytes := f.evaluator.SweepCache(time.Minute)
		require.Equal(t, 1, familyCount)
		require.GreaterOrEqual(t, bytes, initial)
		familyCount, bytes = f.evaluator.SweepCache(time.Hour)
		require.Zero(t, familyCount)
		require.Zero(t, bytes)
	}
}

func TestFullCacheChangesNoResult(t *testing.T) {
	f := newFixture(t, 2, operator.Config{CacheBytes: 1})
	f.appendHosts(start, 0, 10)
	for _, local := range []string{"m", "m and m", "m", "m and m"} {
		require.Equal(t, []float64{5, 5}, f.evaluateValues(newRecurringRequest(local, start)))
	}
	familyCount, _ := f.evaluator.SweepCache(0)
	require.Zero(t, familyCount)
}

// Calls at old and new epochs share cached shards, while sweeps run.
func TestConcurrentCallsAtDifferentEpochs(t *testing.T) {
	f := newFixture(t, 2, operator.Config{Workers: 2})
	var group sync.WaitGroup
	for round := range 12 {
		timestamp := start + int64(round)*pane
		f.appendHosts(timestamp, 0, 100*(round+1))
		epoch := f.Epoch()
		group.Go(func() {
			for repeat := range 20 {
				requests := []operator.Request{newRecurringRequest("m", timestamp), newRecurringRequest(fmt.Sprintf(`m and m{zone!="%d"}`, 2+repeat), timestamp)}
				for _, result := range f.evaluateAt(requests, epoch) {
					if actual, err := finalizeResult(result); assert.NoError(t, err) {
						assert.Equal(t, []float64{float64(50 * (round + 1)), float64(50 * (round + 1))}, actual.Matrix.Values)
					}
				}
				f.evaluator.SweepCache(6*time.Minute - 3*time.Millisecond)
			}
		})
	}
	group.Wait()
}
