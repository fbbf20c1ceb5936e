package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"panedb/internal/store/blockfile"
	"panedb/internal/tenant"

	"github.com/stretchr/testify/require"
)

func TestPiecesConcatenateToTheScan(t *testing.T) {
	s, random := openTestStore(t, Options{}), rand.New(rand.NewPCG(1, 2))
	s.isCompacting = true // The blocks stay as they are sealed.
	ids := s.createHost("host", 300)
	const stepCount = 3*blockfile.MinHeaderSamples + 50
	for step := range int64(stepCount) {
		now := testStartTime + step*minute
		s.appendScrape(now, ids[:300-step/40], Saved)
		if step%100 == 99 {
			value := []float64{1, math.NaN()}[random.IntN(2)]
			s.Append(now-random.Int64N(step)*minute-1, []SeriesID{SeriesID(random.IntN(300))}, []float64{value}, make([]Outcome, 1), BypassLateness)
		}
		if step%blockfile.MinHeaderSamples == blockfile.MinHeaderSamples-1 {
			s.checkpoint()
		}
	}
	s.advance(testStartTime + stepCount*minute)
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	headerCount := 0
	for attempt := range int64(4) {
		minTime, maxTime := testStartTime+attempt*100*minute, s.epoch.Watermark-attempt*20*minute
		remaining, err := scanSamples(reader, ids, minTime, maxTime)
		require.NoError(t, err)
		takeSamples := func(index, count int) (timestamps []int64, values []float64) {
			for _, sample := range remaining[ids[index]][:count] {
				timestamps, values = append(timestamps, sample.timestamp), append(values, math.Float64frombits(sample.bits))
			}
			remaining[ids[index]] = remaining[ids[index]][count:]
			return timestamps, values
		}
		require.NoError(t, reader.ScanPieces(ids, minTime, maxTime, func(index int, header *RowHeader) bool {
			if random.IntN(5) == 0 {
				return false
			}
			timestamps, values := takeSamples(index, header.Count)
			var sum float64
			for _, value := range values {
				sum += value
			}
			headerCount++
			require.Equal(t, RowHeader{len(values), timestamps[0], timestamps[len(values)-1], blockfile.ValueSummary{
				First: values[0], Last: values[len(values)-1], Min: slices.Min(values), Max: slices.Max(values),
				SumHigh: sum, IsSumExact: true, IsNonDecreasing: slices.IsSorted(values), Row: header.Row,
			}}, *header)
			return true
		}, func(index int, samples *Samples) {
			timestamps, values := takeSamples(index, len(samples.Values))
			require.True(t, slices.Equal(timestamps, samples.Timestamps))
			require.Zero(t, slices.Compare(values, samples.Values))
		}))
		for _, samples := range remaining {
			require.Empty(t, samples)
		}
	}
	require.Greater(t, headerCount, 500)
}
