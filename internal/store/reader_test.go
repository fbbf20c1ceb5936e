package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/store/runs"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

func TestIdleReaderReleasesSealedHeads(t *testing.T) {
	s := openTestStore(t, Options{})
	ids := s.createHost("host", 1)
	s.appendScrape(1, ids, Saved)
	s.advance(2)
	sealed := s.writer.head
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	s.appendScrape(2, ids, Saved)
	countReferencesAfterCheckpoint := func() int32 {
		s.checkpoint()
		s.refreshWriterView()
		s.background.Wait()
		return sealed.References.Load()
	}

	visitCount := 0
	require.NoError(t, reader.Scan(ids, 0, 2, func(int, *Samples) {
		visitCount++
		require.Positive(t, countReferencesAfterCheckpoint(), "a running call keeps its view")
	}))
	require.Equal(t, 1, visitCount)
	var table LabelTable
	table.Load(reader, ids)
	require.Positive(t, countReferencesAfterCheckpoint(), "a LabelTable keeps its view")
	table.Clear()
	require.Zero(t, countReferencesAfterCheckpoint())

	samples, err := scanSamples(reader, ids, 0, 2)
	require.NoError(t, err)
	require.Len(t, samples[0], 1, "the late sample belongs to the next epoch")
}

// checkMatchSeries compares MatchSeries with the labels of some IDs, whatever their tier.
func (h *history) checkMatchSeries(reader *Reader, matchers []*labels.Matcher) {
	var ids, expected runs.List
	for index := len(h.sent) % 7; index < len(h.model.series)+7; index += 7 {
		id := h.model.getID(index)
		ids = ids.AppendID(id)
		if series := (modelSeries{labels: reader.Labels(id)}); !series.labels.IsEmpty() && series.matches(matchers) {
			expected = expected.AppendID(id)
		}
	}
	// Compaction may drop retired series between the calls.
	retired := reader.store.current.Load().retired.ids
	require.Equal(h.t, runs.Subtract(expected, retired).Expand(), runs.Subtract(reader.MatchSeries(matchers, ids), retired).Expand())
}

// checkMatchLabelValues compares MatchLabelValues with the labels of ids, for few and for many values.
func (h *history) checkMatchLabelValues(reader *Reader, ids []SeriesID) {
	random := rand.New(rand.NewPCG(uint64(len(h.sent)), uint64(len(ids))))
	name := []string{"pod", "shard", "instance", "absent", tenant.Label}[random.IntN(5)]
	var candidates, expected runs.List
	values, stored := []string{"unknown"}, make([]string, len(ids))
	for index, id := range ids {
		candidates, stored[index] = candidates.AppendID(id), reader.Labels(id).Get(name)
	}
	for range random.IntN(1+len(ids)) >> random.IntN(6) {
		values = append(values, stored[random.IntN(len(stored))])
	}
	for index, id := range ids {
		if slices.Contains(values, stored[index]) {
			expected = expected.AppendID(id)
		}
	}
	h.evictFiles()
	matched := reader.MatchLabelValues(name, slices.Compact(slices.Sorted(slices.Values(values))), candidates)
	// Compaction may drop retired series between the calls.
	retired := reader.store.current.Load().retired.ids
	require.Equal(h.t, runs.Subtract(expected, retired).Expand(), runs.Subtract(matched, retired).Expand())
}

func TestInvalidatedHistoryHasTheGenerationOfTheNextBarrier(t *testing.T) {
	s := openTestStore(t, Options{})
	s.advance(testStartTime)
	s.InvalidateHistory()
	s.checkpoint()
	s.reopen()
	s.epoch.Number = 8
	for range 2 {
		s.advance(testStartTime)
		reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
		require.NoError(t, err)
		require.Equal(t, uint64(9), reader.HistoryGeneration())
		reader.Close()
	}
}

func TestEpochsSkippedAfterAnInvalidationAreUnreadable(t *testing.T) {
	s := openTestStore(t, Options{})
	for _, number := range []uint64{2, 5, 8, 11} {
		if number == 2 || number == 8 {
			s.InvalidateHistory()
		} else {
			s.recordChange(NoSeries, testStartTime, testStartTime, true) // An import or a deletion.
		}
		s.epoch.Number = number - 1
		s.advance(testStartTime)
	}
	for range 2 {
		var unreadableNumbers []uint64
		for number := uint64(1); number <= 11; number++ {
			if reader, err := s.OpenReader(topology.Epoch{Number: number, Watermark: testStartTime}, tenant.Anonymous); err == nil {
				reader.Close()
			} else {
				require.ErrorIs(t, err, ErrEpochUnavailable)
				unreadableNumbers = append(unreadableNumbers, number)
			}
		}
		require.Equal(t, []uint64{1, 6, 7}, unreadableNumbers)
		s.checkpoint()
		s.reopen()
	}
}
