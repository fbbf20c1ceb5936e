package store

import (
	"fmt"
	"math"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/store/blockfile"
	"panedb/internal/store/index"
	"panedb/internal/store/mapped"
	"panedb/internal/tenant"
)

// skipIDs continues after a gap of any size, or where the low 32 bits wrap or repeat those of the first series.
func (h *history) skipIDs() {
	nextID := h.model.nextID + h.random.Uint64N(1<<h.random.IntN(22))
	switch choice := h.random.IntN(8); {
	case h.options.HasLegacyIDs:
	case choice == 0:
		nextID += 1 << (40 + h.random.IntN(18))
	case choice < 5:
		nextID = ((nextID+4)>>32+1)<<32 - 4 + h.random.Uint64N(12)
	}
	h.model.nextID = nextID
	h.applyAndLog(func() { h.store.SkipSeriesIDs(nextID) })
}

func getNumberedKey(number int) []byte {
	return serieskey.Append(nil, labels.FromStrings("__name__", "metric", "number", fmt.Sprint(number)))
}

func TestStoreAtTheLastLegacyIDContinuesWithWideIDs(t *testing.T) {
	directory, options := t.TempDir(), Options{HasLegacyIDs: true}
	s, err := Open(directory, nil, options)
	require.NoError(t, err)
	s.SkipSeriesIDs(LegacyEndID - 1)
	keys, ids, outcomes := [][]byte{getNumberedKey(0), getNumberedKey(1), getNumberedKey(2)}, make([]SeriesID, 3), make([]Outcome, 3)
	s.CreateSeriesBatch(keys, ids)
	s.Append(testStartTime, ids, []float64{0, 1, 2}, outcomes, 0)
	require.Equal(t, []Outcome{Saved, Retry, Retry}, outcomes)

	manifest, names, err := s.Checkpoint()()
	require.NoError(t, err)
	require.EqualValues(t, 2, manifest[0])
	require.Len(t, names, 3)
	for _, name := range names {
		file, err := mapped.Open(filepath.Join(directory, name), new(mapped.VerifiedPages), blockfile.FormatV3, index.FormatV2, retiredFormatV1)
		require.NoError(t, err)
		file.Close()
	}
	require.NoError(t, s.Close())

	s, err = Open(directory, manifest, options)
	require.NoError(t, err)
	defer s.Close()
	require.Equal(t, NoSeries, s.CreateSeries(keys[1]))
	s.EnableWideIDs()
	s.CreateSeriesBatch(keys, ids)
	s.Append(testStartTime, ids, []float64{0, 1, 2}, outcomes, 0)
	require.Equal(t, []SeriesID{LegacyEndID - 1, LegacyEndID, LegacyEndID + 1}, ids)
	require.Equal(t, []Outcome{Duplicate, Saved, Saved}, outcomes)
}

func TestSizesDoNotFollowTheIDsEverUsed(t *testing.T) {
	const seriesCount = 400
	measureBytes := func(gap SeriesID) int64 {
		s, ids := openTestStore(t, Options{}), make([]SeriesID, seriesCount)
		for number := range ids {
			if number%20 == 0 {
				s.SkipSeriesIDs(s.GetNextSeriesID() + gap)
			}
			ids[number] = s.CreateSeries(getNumberedKey(number))
		}
		s.Append(testStartTime, ids, make([]float64, seriesCount), make([]Outcome, seriesCount), 0)
		headBytes := s.Stats().HeadBytes
		s.advance(testStartTime)
		s.checkpoint()
		reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
		require.NoError(t, err)
		defer reader.Close()
		require.Equal(t, ids, reader.Select(nil, 0, math.MaxInt64))
		stats := s.Stats()
		require.Equal(t, seriesCount, stats.IndexedSeries)
		return headBytes + stats.BlockBytes + stats.IndexBytes
	}
	require.InEpsilon(t, measureBytes(1<<20), measureBytes(1<<57), 0.15, "only the uvarints of the gaps may grow")
}
