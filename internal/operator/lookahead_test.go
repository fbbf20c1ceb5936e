package operator_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/longtest"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/query/querytest"
	"panedb/internal/topology"
	"panedb/internal/work"
)

func listLongWindowSummaries() (summaries []compiler.Summary) {
	for _, name := range []string{"requests_total", "latency_bucket", "load", "wide"} {
		for _, format := range []string{
			"rate(%s[45s])", "rate(%s[121s])", "increase(%s[3m])", "rate(%s[9m])", "increase(%s[9m])", `rate(%s{service="api"}[21m])`,
			"irate(%s[1m])", "rate(%s[10m] offset 37s)", "sum by (instance) (rate(%s[9m]))", "sum by (instance) (rate(%s[22m]))", "max by (instance) (%s)",
			`rate(%s{service="db",code!="404",le!="2"}[4m] offset 5s)`, `rate(%s{le!="0.5",code!="200"}[1m] offset 5s)`, `sum_over_time(%s{service="web"}[3m] offset 5s)`,
			"avg_over_time(%s[11m])", "sum_over_time(%s[50s])", "count_over_time(%s[4m])", "sum by (instance) (sum_over_time(%s[7m]))",
			"%s", "timestamp(%s)", "%s offset 50s", "delta(%s[3m])", "first_over_time(%s[2m])", "last_over_time(%s[20s])", "present_over_time(%s[1m])",
			"min_over_time(%s[13m])", "min_over_time(%s[10s])", "max_over_time(%s[6m])", "max_over_time(%s[90s] offset 1m)",
		} {
			summaries = append(summaries, compiler.Summary{Local: fmt.Sprintf(format, name), Merge: cell.Rows})
		}
	}
	return summaries
}

// Pane closes that continue from recorded window starts equal full scans, through
// late samples, resets, stale markers, gaps, older epochs and a retention cutoff.
func TestLookaheadEqualsFullScans(t *testing.T) {
	longtest.Skip(t)
	runSeeds(t, 4, func(t *testing.T, random *rand.Rand) {
		f := newFixture(t, 1, operator.Config{})
		writes, summaries := querytest.GenerateHistory(random, 5, 30*minute), listLongWindowSummaries()
		var epochs []topology.Epoch
		for now := start + pane; now < start+42*minute; now += pick(random, pane, pane, pane, pane/3, 3*pane) {
			if now > start+36*minute {
				f.Stores[0].SetRetentionCutoff(start + 29*minute)
			}
			writes = f.Replay(writes, now)
			epochs = append(epochs, f.Epoch())
			epoch := epochs[max(len(epochs)-pick(random, 1, 1, 1, 2, 3, 4, 9), 0)]
			subset := summaries
			if random.IntN(3) == 0 {
				subset = slices.DeleteFunc(slices.Clone(summaries), func(compiler.Summary) bool { return random.IntN(3) == 0 })
			}
			steps := matrix.Steps{Interval: pick(random, pane, pane, 2*pane), Count: pick(random, 1, 1, 1, 1, 2, 3, 9)}
			steps.Start = epoch.Watermark + pick(random, 0, 0, 0, 0, 0, -pane, pane, -7, -61_234, -20*pane) - steps.End()
			expected := f.rebuildAt(newRequests(subset, operator.Request{Steps: steps}), epoch)
			for i, result := range f.evaluateAt(newRequests(subset, operator.Request{Steps: steps, Recurring: random.IntN(6) > 0}), epoch) {
				require.NoError(t, result.Err)
				requireEqualResults(t, subset[i], expected[i], result)
			}
			if now < start+36*minute && now > start+5*minute {
				require.Positive(t, f.evaluator.GetLookaheadBytes())
			}
		}
		f.evaluator.SweepCache(1 << 50)
		require.Zero(t, f.evaluator.GetLookaheadBytes())
	})
}

func TestLookaheadReportsHistogramsWhileTheyAreInTheWindow(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	const histogramIndex, windowPanes = 11, 40
	for index := range int64(70) {
		if series, timestamp := newLabels("m", "instance", "a"), start+index*pane; index == histogramIndex {
			f.AppendHistogram(series, timestamp, tsdbutil.GenerateTestFloatHistogram(1))
		} else {
			f.Append(series, timestamp, float64(index))
		}
		f.Publish(start + index*pane)
		result := f.evaluate(operator.Request{Summary: compiler.Summary{Local: "rate(m[10m])", Merge: cell.Max}, Steps: f.listLastPanes(1), Recurring: true})
		require.Equal(t, index >= histogramIndex && index < histogramIndex+windowPanes, result.Err != nil, "pane %d: %v", index, result.Err)
	}
}

func TestLookaheadHidesLateSamplesFromAnOlderEpoch(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	series := newLabels("m", "instance", "a")
	f.Append(series, start-minute, 100)
	f.Append(series, start, 160)
	f.Publish(start)
	older := f.Epoch()
	f.Append(series, start-2*minute, 99)
	f.Publish(start)
	request := operator.Request{Summary: compiler.Summary{Local: "increase(m[10m])", Merge: cell.Max}, Steps: f.listLastPanes(1), Recurring: true}
	earlier := request
	earlier.Steps.Start -= pane
	require.NoError(t, f.evaluate(earlier).Err)
	require.Zero(t, f.evaluator.GetLookaheadBytes(), "one pane close may be a hedged request")
	require.Equal(t, []float64{76.25}, f.evaluateValues(request))
	require.Positive(t, f.evaluator.GetLookaheadBytes())
	result, err := finalizeResult(f.evaluateAt([]operator.Request{request}, older)[0])
	require.NoError(t, err)
	require.Equal(t, []float64{90}, result.Matrix.Values)
	familyCount, _ := f.evaluator.SweepCache(time.Minute)
	require.Equal(t, 1, familyCount)
	require.Zero(t, f.evaluator.GetLookaheadBytes())
}

// Calls with many selectors of a metric share one lookahead,
// which shrinks again once one of them has stopped.
func TestLookaheadIsSharedBetweenSelectors(t *testing.T) {
	const seriesCount = 200
	separate, shared := newFixture(t, 1, operator.Config{}), newFixture(t, 1, operator.Config{})
	evaluate := func(f *fixture, selector string) float64 {
		var summaries []compiler.Summary
		for _, matchers := range []string{selector, `{class="a"}`, `{class="b"}`, `{class="c"}`, `{class="d"}`} {
			summaries = append(summaries, compiler.Summary{Local: "increase(m" + matchers + "[1m])", Merge: cell.Sum})
		}
		result, err := finalizeResult(f.evaluateAt(newRequests(summaries, operator.Request{Steps: f.listLastPanes(1), Recurring: true}), f.Epoch())[0])
		require.NoError(t, err)
		return result.Matrix.Values[0]
	}
	for index := range int64(80) {
		for _, f := range []*fixture{separate, shared} {
			for i := range seriesCount {
				f.Append(newLabels("m", "instance", "a", "index", fmt.Sprint(i), "class", fmt.Sprint(i%10)), start+index*pane, float64(1000+3*index))
			}
			f.Publish(start + index*pane)
		}
		if index < 4 {
			continue
		}
		require.Equal(t, 12.0*seriesCount, evaluate(separate, ""))
		require.Equal(t, 1.2*seriesCount, evaluate(shared, `{class="3"}`))
		if index <= 30 {
			require.Equal(t, 12.0*seriesCount*9/10, evaluate(shared, `{class!="0"}`))
			require.Equal(t, 12.0*seriesCount*9/10, evaluate(shared, `{class!="1"}`))
		}
		if index == 30 {
			require.InEpsilon(t, separate.evaluator.GetLookaheadBytes(), shared.evaluator.GetLookaheadBytes(), 0.2)
		}
	}
	require.Less(t, shared.evaluator.GetLookaheadBytes(), separate.evaluator.GetLookaheadBytes()/4)
}

// ListLateChanges omits the samples before the retention cutoff, which an older epoch still shows.
func TestLookaheadShowsExpiredLateSamplesToAnOlderEpoch(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	series := newLabels("m", "instance", "a")
	f.Append(series, start-2*pane, 1)
	f.Publish(start)
	wide := operator.Request{Summary: compiler.Summary{Local: "count_over_time(m[10m])", Merge: cell.Max}, Steps: f.listLastPanes(1), Recurring: true}
	narrow, earlier := wide, wide
	narrow.Summary.Local = "count_over_time(m[1m])"
	earlier.Steps.Start -= pane
	require.NoError(t, f.evaluate(earlier).Err)
	require.Equal(t, []float64{1}, f.evaluateValues(narrow))
	require.Equal(t, []float64{1}, f.evaluateValues(wide))
	f.Append(series, start-5*minute, 1)
	f.Publish(start)
	older := f.Epoch()
	f.Stores[0].SetRetentionCutoff(start - 2*minute)
	f.Publish(start)
	require.Equal(t, []float64{1}, f.evaluateValues(narrow))
	result, err := finalizeResult(f.evaluateAt([]operator.Request{wide}, older)[0])
	require.NoError(t, err)
	require.Equal(t, []float64{2}, result.Matrix.Values)
}

// An external ruler asks for times a minute behind those of the pane closes, each at another phase.
func TestLookaheadServesDelayedReadsOffTheGrid(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	for index := range int64(60) {
		f.appendHosts(start+index*pane, 0, 20)
		for _, local := range []string{"m", "count_over_time(m[2m])", "m / rate(m[1m])"} {
			require.NoError(t, f.evaluate(newRecurringRequest(local, start+index*pane)).Err)
			for _, delay := range []int64{60_001, 52_345, 47_000} {
				request := newRecurringRequest(local, start+index*pane-delay)
				result := f.evaluate(request)
				request.Recurring = false
				requireEqualResults(t, request.Summary, f.rebuild(request), result)
				if index > 20 {
					require.Zero(t, result.Work[work.SeriesScanned], "%s in pane %d", local, index)
				}
			}
		}
	}
}

// The series of one scrape end, with or without a stale marker, and some resume.
func TestLookaheadKeepsEndedSeriesInTheirRun(t *testing.T) {
	longtest.Skip(t)
	summaries := []compiler.Summary{{Local: "m", Merge: cell.Rows}, {Local: "timestamp(m)", Merge: cell.Rows}, {Local: "sum_over_time(m[2m])", Merge: cell.Sum}}
	for _, function := range []string{"rate", "delta", "irate", "idelta", "sum_over_time", "avg_over_time", "count_over_time", "min_over_time", "max_over_time", "first_over_time", "last_over_time", "present_over_time"} {
		for _, width := range []string{"40s", "4m", "2h"} {
			summaries = append(summaries, compiler.Summary{Local: fmt.Sprintf("%s(m[%s])", function, width), Merge: cell.Rows})
		}
	}
	runSeeds(t, 3, func(t *testing.T, random *rand.Rand) {
		f := newFixture(t, 1, operator.Config{})
		var values [40]float64
		var silentUntil [len(values)]int64
		for now := start; now < start+30*minute; now += pane {
			for index := range values {
				values[index] = pick(random, 1.0, 1, 1, 1, 1, 1, 0.25)*math.Floor(values[index]) + float64(random.IntN(5))
				value := values[index]
				if now < silentUntil[index] {
					continue
				} else if random.IntN(50) == 0 {
					silentUntil[index], value = now+pick(random, 2*pane, 3*minute, 8*minute, hour), pick(random, value, matrix.Absent)
				}
				f.Append(newLabels("m", "instance", "a", "index", fmt.Sprint(index)), now-3, value)
			}
			f.Publish(now)
			for range pick(random, 0, 1, 2, 2) {
				steps := matrix.Steps{Start: now - pick(random, 0, 0, 0, 4, pane, 50_000), Interval: pane, Count: 1}
				expected := f.rebuildAt(newRequests(summaries, operator.Request{Steps: steps}), f.Epoch())
				for i, result := range f.evaluateAt(newRequests(summaries, operator.Request{Steps: steps, Recurring: true}), f.Epoch()) {
					require.NoError(t, result.Err)
					requireEqualResults(t, summaries[i], expected[i], result)
				}
			}
		}
	})
}

// Under load, the pane close of the next epoch always precedes the queries at the published one.
func TestLookaheadAddsTheWidthsOfReadsAtOlderEpochs(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	var scannedCount int64
	for index := range int64(60) {
		published := f.Epoch()
		f.appendHosts(start+index*pane, 0, 1)
		require.NoError(t, f.evaluate(newRecurringRequest("rate(m[1m])", start+index*pane)).Err)
		result := f.evaluateAt([]operator.Request{newRecurringRequest("rate(m[3m])", start+(index-1)*pane)}, published)[0]
		if index >= 3 {
			scannedCount += result.Work[work.SeriesScanned]
		}
	}
	require.Zero(t, scannedCount)
}

func TestOlderEpochScansOnlyTheSeriesWithNewerLateSamples(t *testing.T) {
	const seriesCount = 10
	f := newFixture(t, 1, operator.Config{})
	for index := range int64(40) {
		published, now := f.Epoch(), start+index*pane
		for number := range seriesCount {
			f.Append(newLabels("m", "instance", "a", "number", fmt.Sprint(number)), now, 1)
		}
		if index == 30 {
			f.Append(newLabels("m", "instance", "a", "number", "3"), now-pane-1, 100)
		}
		f.Publish(now)
		request := operator.Request{Summary: compiler.Summary{Local: "sum_over_time(m[1m])", Merge: cell.Sum}, Steps: f.listLastPanes(1), Recurring: true}
		newest := f.evaluateValues(request)
		request.Steps.Start -= pane
		result := f.evaluateAt([]operator.Request{request}, published)[0]
		if index == 30 {
			older, err := finalizeResult(result)
			require.NoError(t, err)
			require.Equal(t, []float64{4*seriesCount + 100}, newest)
			require.Equal(t, []float64{4 * seriesCount}, older.Matrix.Values)
			require.EqualValues(t, 1, result.Work[work.SeriesScanned])
		}
	}
}

func TestOneOffRequestUsesLookaheadsButAddsNone(t *testing.T) {
	const hostCount = 20
	f := newFixture(t, 1, operator.Config{})
	for index := range int64(12) {
		f.appendHosts(start+index*pane, 0, hostCount)
		require.NoError(t, f.evaluate(newRecurringRequest("rate(m[1m]) > -1", start+index*pane)).Err)
	}
	lookaheadBytes := f.evaluator.GetLookaheadBytes()
	for local, scannedCount := range map[string]int64{"rate(m[1m]) > -2": 0, "rate(m[2m]) > -2": hostCount, "sum_over_time(m[1m]) > -2": hostCount} {
		request := newRecurringRequest(local, f.Epoch().Watermark)
		request.Recurring = false
		result := f.evaluate(request)
		requireEqualResults(t, request.Summary, f.rebuild(request), result)
		require.Equal(t, scannedCount, result.Work[work.SeriesScanned], local)
		require.Equal(t, lookaheadBytes, f.evaluator.GetLookaheadBytes(), local)
	}
}

func TestReaderWithLongDelayGetsItsOwnLookahead(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	var decodedCount, rebuildDecodedCount int64
	for index := range int64(160) {
		f.appendHosts(start+index*pane, 0, 5)
		require.NoError(t, f.evaluate(newRecurringRequest("count_over_time(m[20m])", start+index*pane)).Err)
		request := newRecurringRequest("count_over_time(m[20m])", start+index*pane-5*minute)
		result := f.evaluate(request)
		request.Recurring = false
		expected := f.rebuild(request)
		requireEqualResults(t, request.Summary, expected, result)
		decodedCount, rebuildDecodedCount = decodedCount+result.Work[work.SamplesDecoded], rebuildDecodedCount+expected.Work[work.SamplesDecoded]
	}
	require.Less(t, decodedCount, rebuildDecodedCount/4)
}

func TestReadsOffTheGridShareOneExtensionPerPane(t *testing.T) {
	const warmUpCount, paneCount = 20, 24
	f, scanCount := newFixture(t, 1, operator.Config{}), 0
	for index := range int64(warmUpCount + paneCount) {
		now := start + index*pane
		for host := range int64(15) {
			f.Append(newLabels("m", "instance", fmt.Sprint(host)), now-1000*host, 1)
		}
		f.Publish(now)
		for _, delay := range []int64{14_000, 9000, 4000, 0} {
			result := f.evaluate(newRecurringRequest("rate(m[5m])", now-delay))
			require.NoError(t, result.Err)
			if index >= warmUpCount && result.Work[work.SamplesDecoded] > 0 {
				scanCount++
			}
		}
	}
	// A recording, which serves at least 8 panes, may add one.
	require.LessOrEqual(t, scanCount, paneCount+paneCount/8+1)
	require.GreaterOrEqual(t, scanCount, paneCount)
}
