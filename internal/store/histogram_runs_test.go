package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/store/blockfile"
	"panedb/internal/tenant"
)

func TestHistogramRunsMatchTheScanInHeadsAndBothBlockFormats(t *testing.T) {
	isLegacy := true
	s, random := openTestStore(t, Options{NeedsLegacyManifest: func() bool { return isLegacy }}), rand.New(rand.NewPCG(1, 2))
	s.isCompacting = true // The blocks stay as they are sealed.
	ids := s.createHost("host", 7)
	for step := range int64(1100) {
		for _, id := range slices.Concat(ids[:2-random.IntN(50)/49], ids[4:]) {
			sample := newTestHistogram(random.Uint64() >> 2)
			sample.Schema, sample.PositiveBuckets[0] = int32(step/90%4), float64(step)
			require.Equal(t, Saved, s.AppendHistogram(id, testStartTime+step*minute, sample, 0))
		}
		s.Append(testStartTime+step*minute, ids[:4], []float64{1, 2, 3, float64(random.IntN(1000))}, make([]Outcome, 4), 0)
		if step == 800 || step == 1050 {
			s.checkpoint()
			isLegacy = false
		}
	}
	// The last three series have a deletion, a sample out of order and a hidden late sample.
	s.DeleteSeries([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "index", "4")}}, testStartTime+900*minute, testStartTime+910*minute)
	s.AppendHistogram(ids[5], testStartTime+900*minute+1, newTestHistogram(1), 0)
	s.advance(testStartTime + 1101*minute)
	require.Equal(t, Saved, s.AppendHistogram(ids[6], testStartTime+1100*minute, newTestHistogram(1), 0))
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	require.Equal(t, []byte{blockfile.FormatV4.Version, blockfile.Format.Version}, []byte{reader.view.blocks[0].File.Version(), reader.view.blocks[1].File.Version()})
	for _, stride := range []Stride{{}, {Width: 5 * minute, Interval: 60 * minute}} {
		var expected, actual [][]float64
		require.NoError(t, reader.ScanWindows(ids, testStartTime+minute, math.MaxInt64, stride, func(index int, samples *Samples) {
			for position, timestamp := range samples.Timestamps {
				row := []float64{float64(index), float64(timestamp), samples.Values[position]}
				if samples.Histograms != nil && samples.Histograms[position] != nil {
					h := samples.Histograms[position]
					row = slices.Concat(row[:2], []float64{h.Count, h.Sum, h.ZeroCount}, h.PositiveBuckets)
				}
				expected = append(expected, row)
			}
		}))
		require.NoError(t, reader.ScanHistogramRuns(ids, testStartTime+minute, math.MaxInt64, stride, func(index int, timestamps []int64, runs []HistogramRun) {
			for _, run := range runs {
				for position := range run.Count {
					row := []float64{float64(index), float64(timestamps[position])}
					for column := range slices.Chunk(run.Values, run.Count) {
						row = append(row, column[position])
					}
					actual = append(actual, row)
				}
				timestamps = timestamps[run.Count:]
			}
		}))
		require.NotEmpty(t, expected)
		require.Equal(t, expected, actual)
	}
	s.isCompacting, s.compactionPhase = false, math.MaxUint64
	require.True(t, s.current.Load().blocks[0].LacksRollups())
	s.checkpoint()
	s.background.Wait()
	require.True(t, s.current.Load().blocks[0].HasRollups(), "a block from a cluster of mixed versions is rewritten")
}
