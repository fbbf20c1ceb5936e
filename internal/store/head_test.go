package store

import (
	"math"
	"testing"

	"panedb/internal/store/source"
	"panedb/internal/tenant"

	"github.com/stretchr/testify/require"
)

func TestConstantSeriesReuseChunks(t *testing.T) {
	s := openTestStore(t, Options{})
	const sampleCount = 3 * source.ChunkLength
	for index, test := range []struct {
		constant, changed       float64
		changeIndex, chunkCount int
	}{{0, 0, 0, 0}, {1, 1, 0, 0}, {5, 5, 0, 1}, {math.NaN(), math.NaN(), 0, 1}, {0, math.Copysign(0, -1), 20, 1}, {1, 0, 3, 3}, {5, 6, 7, 3}, {5, 6, 14, 2}, {5, 6, 16, 2}} {
		ids, countBefore := []SeriesID{s.CreateSeries(newTestKey("host", index))}, max(s.writer.head.Chunks.Count(), source.OneChunk)
		var expected []testSample
		for position := range sampleCount {
			value := test.constant
			if position == test.changeIndex {
				value = test.changed
			}
			s.Append(int64(position), ids, []float64{value}, make([]Outcome, 1), 0)
			expected = append(expected, testSample{int64(position), math.Float64bits(value), false})
		}
		require.Equal(t, test.chunkCount, s.writer.head.Chunks.Count()-countBefore, "%v", test)
		s.advance(sampleCount)
		reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
		require.NoError(t, err)
		actual, err := scanSamples(reader, ids, 0, sampleCount)
		reader.Close()
		require.NoError(t, err)
		require.Equal(t, expected, actual[ids[0]])
	}
}

func TestHeadFindsCellsOfAllIDs(t *testing.T) {
	h, ids := openTestStore(t, Options{}).writer.head, []SeriesID{3, source.GroupSpan, 40 * source.GroupSpan, NoSeries - 1}
	for _, id := range ids {
		require.Nil(t, h.FindCell(id))
		h.AddValue(h.CreateCell(id), 0, h.ExtendTimeline(0, source.SampleKey{}), 0, 2)
	}
	require.Equal(t, ids, h.ListSeries(minTimestamp).Expand())
}
