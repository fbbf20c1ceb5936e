package operator_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/longtest"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const hour = 60 * minute

// irregularSeries writes series with resets, gaps, stale markers, trends and special values.
type irregularSeries struct {
	random *rand.Rand
	values [14]float64
	// silentUntil is the end of each series' current gap.
	silentUntil [14]int64
}

func newIrregularLabels(index int) labels.Labels {
	return newLabels("m", "instance", fmt.Sprint(index%2), "index", fmt.Sprint(index))
}

func (s *irregularSeries) appendScrape(f *fixture, timestamp int64) {
	for index := range s.values {
		s.values[index] += []float64{1, 0.01, s.random.Float64(), 0, -0.3}[index%5] * float64(s.random.IntN(9))
		if index%3 == 0 && s.random.IntN(150) == 0 {
			s.values[index] = math.Copysign(0, s.random.NormFloat64())
		}
		value := s.values[index]
		switch {
		case timestamp < s.silentUntil[index]:
			continue
		case index >= 8 && s.random.IntN(400>>(index-8)) == 0:
			s.silentUntil[index], value = timestamp+pick(s.random, minute, 7*minute, 3*hour), pick(s.random, value, matrix.Absent)
		case index == 7 && s.random.IntN(900) == 0:
			value = pick(s.random, math.NaN(), math.Inf(1), 1e200)
		}
		f.Append(newIrregularLabels(index), timestamp+int64(index/4), value)
	}
}

func (s *irregularSeries) appendHistory(f *fixture, end int64) {
	for now := start; now <= end; now += pane {
		s.appendScrape(f, now)
		if (now-start)%(4*hour) == 0 {
			f.Publish(now)
			f.Checkpoint()
		}
	}
	f.Publish(end)
}

// scanInFull returns the points of each request from kernels over all samples. It adds a
// step past the watermark, which no lookahead serves, and keeps the others.
func (f *fixture) scanInFull(summaries []compiler.Summary, steps matrix.Steps, epoch topology.Epoch) (points []map[string]uint64) {
	extended := steps
	extended.Count = int((epoch.Watermark+minute-steps.Start)/steps.Interval) + 2
	for _, result := range f.rebuildAt(newRequests(summaries, operator.Request{Steps: extended}), epoch) {
		require.NoError(f.t, result.Err)
		points = append(points, finalizePointsThrough(f.t, result.Table, steps.End()))
	}
	return points
}

// Digests that slide with the window, and those built from block headers, equal full scans through
// late samples of any age, deletions, new series, older epochs and an advancing retention cutoff.
func TestLongWindowsEqualFullScans(t *testing.T) {
	longtest.Skip(t)
	var summaries []compiler.Summary
	for _, function := range []string{"rate", "delta", "sum_over_time", "avg_over_time", "count_over_time", "min_over_time", "max_over_time", "first_over_time", "last_over_time", "present_over_time"} {
		for _, format := range []string{"%s(m[81m])", "%s(m[9h] offset 37s)", "sum by (instance) (%s(m[30d]))"} {
			summaries = append(summaries, compiler.Summary{Local: fmt.Sprintf(format, function), Merge: cell.Rows})
		}
	}
	runSeeds(t, 2, func(t *testing.T, random *rand.Rand) {
		f, series := newFixture(t, 1, operator.Config{}), irregularSeries{random: random}
		series.appendHistory(f, start+17*hour)
		retention := 100 * hour
		epochs := []topology.Epoch{f.Epoch()}
		for now := start + 17*hour + pane; now < start+18*hour; now += pane {
			series.appendScrape(f, now)
			switch event := random.IntN(60); {
			case event < 6:
				f.AppendWithFlags(newIrregularLabels(random.IntN(20)), now-random.Int64N(pick(random, 12*minute, 10*hour)), float64(random.IntN(9000)), store.BypassLateness)
			case event == 6:
				oldest := now - random.Int64N(10*hour)
				f.Stores[0].DeleteSeries([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "index", "2")}}, oldest, oldest+5*minute)
			case event == 7:
				retention -= pick(random, minute, 11*minute)
			}
			if now == start+17*hour+20*minute {
				retention = 13 * hour
			}
			f.Stores[0].SetRetentionCutoff(now - retention)
			f.Publish(now)
			epochs = append(epochs, f.Epoch())
			if random.IntN(2) == 0 {
				continue
			}
			epoch := epochs[len(epochs)-pick(random, 1, 1, 1, 2)]
			for range 2 {
				steps := matrix.Steps{Interval: pick(random, pane, 20_000), Count: pick(random, 1, 1, 1, 3, 12)}
				steps.Start = epoch.Watermark - pick[int64](random, 0, 0, 0, 7, 61_234) - steps.End()
				expected := f.scanInFull(summaries, steps, epoch)
				for i, result := range f.evaluateAt(newRequests(summaries, operator.Request{Steps: steps, Recurring: random.IntN(8) > 0}), epoch) {
					require.NoError(t, result.Err)
					require.Equal(t, expected[i], finalizePoints(t, result.Table), "%s at %v", summaries[i], steps)
				}
				epoch = epochs[max(len(epochs)-pick(random, 1, 2, 5), 0)]
			}
		}
	})
}

func TestLongWindowsDecodeOnlyTheirEdges(t *testing.T) {
	const seriesCount, historyLength = 4, 40 * hour
	f := newFixture(t, 1, operator.Config{})
	appendScrape := func(now int64) {
		for index := range seriesCount {
			f.Append(newIrregularLabels(index), now, float64(now-start)/1000)
		}
	}
	for now := start; now <= start+historyLength; now += pane {
		appendScrape(now)
		if (now-start)%(4*hour) == 0 {
			f.Publish(now)
			f.Checkpoint()
		}
	}
	request := operator.Request{Summary: compiler.Summary{Local: "rate(m[30d])", Merge: cell.Sum}, Steps: f.listLastPanes(1)}
	request.Steps.Start += 20 * minute
	for now := start + historyLength + pane; now <= request.Steps.Start; now += pane {
		appendScrape(now)
	}
	f.Publish(request.Steps.Start)
	require.Less(t, f.evaluate(request).Work[work.SamplesDecoded], seriesCount*historyLength/pane/4, "a first read uses block headers")

	const paneCount = 64
	request.Summary.Local, request.Recurring = "rate(m[30h])", true
	require.NoError(t, f.evaluate(request).Err)
	var sampleCount int64
	for range paneCount {
		request.Steps.Start += pane
		appendScrape(request.Steps.Start)
		f.Publish(request.Steps.Start)
		sampleCount += f.evaluate(request).Work[work.SamplesDecoded]
		require.InEpsilon(t, seriesCount, f.evaluateValues(request)[0], 1e-12)
	}
	require.Less(t, sampleCount, int64(25*seriesCount*paneCount))
}
