package store

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/store/source"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// drawPieceValue returns the next value of a counter, a decimal counter, a gauge or a constant, with rare special values.
func drawPieceValue(random *rand.Rand, id SeriesID, counter *float64) float64 {
	if *counter += float64(random.IntN(1000)); random.IntN(400) == 0 {
		*counter = 0
	}
	if random.IntN(600) == 0 {
		return []float64{math.Float64frombits(value.StaleNaN), math.Float64frombits(value.StaleNaN), math.NaN(), math.Inf(1), math.Copysign(0, -1), 1e300}[random.IntN(6)]
	}
	return []float64{*counter, *counter / 100, random.NormFloat64(), 0}[id%4]
}

func sumExactly(values ...float64) string {
	sum := new(big.Float).SetPrec(2200)
	for _, term := range values {
		sum.Add(sum, big.NewFloat(term))
	}
	return sum.Text('p', 0)
}

// requirePiecesMatchScan returns the number of samples that were offered in rollups, and of all.
func (s *testStore) requirePiecesMatchScan(random *rand.Rand, epoch topology.Epoch, ids []SeriesID, minTime, maxTime int64) (offeredCount, totalCount int) {
	reader, err := s.OpenReader(epoch, tenant.Anonymous)
	require.NoError(s.t, err)
	defer reader.Close()
	remaining, err := scanSamples(reader, ids, minTime, maxTime)
	require.NoError(s.t, err)
	for id, samples := range remaining {
		remaining[id] = slices.DeleteFunc(samples, func(sample testSample) bool { return sample.bits == value.StaleNaN })
		totalCount += len(remaining[id])
	}
	require.NoError(s.t, reader.ScanPieces(ids, minTime, maxTime, func(index int, header *RowHeader) bool {
		if offeredCount += header.Count; random.IntN(3) > 0 {
			return false
		}
		samples, values := remaining[ids[index]][:header.Count], make([]float64, header.Count)
		remaining[ids[index]] = remaining[ids[index]][header.Count:]
		for position, sample := range samples {
			values[position] = math.Float64frombits(sample.bits)
		}
		require.Equal(s.t, fmt.Sprint(samples[0].timestamp, samples[len(samples)-1].timestamp, values[0], values[len(values)-1], slices.Min(values), slices.Max(values), slices.IsSorted(values)),
			fmt.Sprint(header.FirstTime, header.LastTime, header.First, header.Last, header.Min, header.Max, header.IsNonDecreasing))
		if header.IsSumExact || header.Max < 1e100 {
			require.Equal(s.t, sumExactly(values...), sumExactly(header.SumHigh, header.SumLow))
		}
		return true
	}, func(index int, samples *Samples) {
		for position, timestamp := range samples.Timestamps {
			actual := testSample{timestamp, math.Float64bits(samples.Values[position]), samples.Histograms != nil && samples.Histograms[position] != nil}
			if actual.bits == value.StaleNaN {
				continue
			}
			if expected := remaining[ids[index]][0]; expected != actual {
				require.Equal(s.t, expected, actual)
			}
			remaining[ids[index]] = remaining[ids[index]][1:]
		}
	}))
	for _, samples := range remaining {
		require.Empty(s.t, samples)
	}
	return offeredCount, totalCount
}

func TestPiecesConcatenateToTheScan(t *testing.T) {
	var offeredCount, totalCount int
	for seed := range uint64(16) {
		s, random := openTestStore(t, Options{EpochRetention: []time.Duration{time.Hour, time.Nanosecond}[seed%2]}), rand.New(rand.NewPCG(seed, 2))
		ids, counters, outcomes := s.createHost("host", 12), make([]float64, 12), make([]Outcome, 1)
		start, interval := []int64{testStartTime, -1000 * minute}[seed/4%2], minute>>random.IntN(3)
		for step := int64(1); step <= 4000; step++ {
			now := start + step*interval
			for _, id := range ids[:12-step/1000] {
				s.Append(now, []SeriesID{id}, []float64{drawPieceValue(random, id, &counters[id])}, outcomes, 0)
			}
			id, earlier := ids[random.IntN(len(ids))], now-random.Int64N(step)*interval>>random.IntN(8)-1
			switch random.IntN(700) {
			case 0:
				s.checkpoint()
				s.background.Wait()
			case 1, 2:
				s.Append(earlier, []SeriesID{id}, []float64{1}, outcomes, BypassLateness)
			case 3:
				s.DeleteSeries([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "index", fmt.Sprint(id))}}, earlier, earlier+random.Int64N(300)*interval)
			case 4:
				s.AppendHistogram(ids[0], earlier, newTestHistogram(0), BypassLateness)
			case 5:
				s.SetRetentionCutoff(start + step*interval/4)
			}
			if step%200 == 0 && s.epoch.Number > 0 {
				minTime := start + random.Int64N(step)*interval*random.Int64N(2)
				offered, total := s.requirePiecesMatchScan(random, s.epoch, ids, minTime, []int64{math.MaxInt64, earlier}[random.IntN(2)])
				offeredCount, totalCount = offeredCount+offered, totalCount+total
			}
			if random.IntN(150) == 0 {
				s.advance(now)
			}
		}
		s.requirePiecesMatchScan(random, s.epoch, append(slices.Repeat([]SeriesID{NoSeries}, source.LocatedLength-5), ids...), minTimestamp, math.MaxInt64)
		for _, b := range s.current.Load().blocks {
			require.LessOrEqual(t, int64(b.GetRollupSize()), b.File.Size()/6)
		}
	}
	require.Greater(t, offeredCount, totalCount/3)
}

// testdata/version4 has one block of version 4, with headers for its two rows of 800 samples.
func TestPiecesIncludeOlderBlockFormats(t *testing.T) {
	for name, headerSampleCount := range map[string]int{"version2": 0, "version4": 1600} {
		s, random, ids := openTestData(t, name), rand.New(rand.NewPCG(1, 2)), []SeriesID{0, 1, 2}
		s.isCompacting = true // The blocks stay as they are.
		for step := range int64(1000) {
			s.appendScrape(s.epoch.Watermark+(step+1)*minute, ids, Saved)
		}
		s.advance(s.epoch.Watermark + 1000*minute)
		s.checkpoint()
		for range 10 {
			offeredCount, totalCount := s.requirePiecesMatchScan(random, s.epoch, ids, 0, math.MaxInt64)
			require.Equal(t, 3000+headerSampleCount, offeredCount, name)
			require.Greater(t, totalCount, offeredCount, name)
			s.requirePiecesMatchScan(random, s.epoch, ids, testStartTime+random.Int64N(minute), math.MaxInt64)
		}
	}
}
