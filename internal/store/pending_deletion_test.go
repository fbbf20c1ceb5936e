package store

import (
	"maps"
	"math"
	"slices"
	"testing"

	"panedb/internal/store/source"
	"panedb/internal/tenant"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

type pendingDeletionModel struct {
	hasPendingDeletions bool
	// pendingDeletions has the deletion with ID i at index i-1, or nil once that is finished.
	pendingDeletions []*modelDeletion
}

type modelDeletion struct {
	source.TimeRange
	// deletedCounts holds the length of modelSeries.deleted, and timestamps the selected samples, at the start.
	deletedCounts map[*modelSeries]int
	timestamps    map[*modelSeries][]int64
}

func (h *history) beginOrFinishDeletion(matchers []*labels.Matcher, minTime, maxTime int64) {
	index := len(h.pendingDeletions) - h.random.IntN(4)
	if index >= 0 && index < len(h.pendingDeletions) && h.pendingDeletions[index] != nil {
		h.model.finishDeletion(h.pendingDeletions[index])
		h.pendingDeletions[index] = nil
		h.applyAndLog(func() {
			for _, expected := range []bool{true, false} {
				_, _, _, wasPending := h.store.FinishDeletion(uint64(index + 1))
				require.Equal(h.t, expected, wasPending)
				require.False(h.t, h.store.BeginDeletion(uint64(index+1), [][]*labels.Matcher{matchers}, minTime, maxTime))
			}
		})
		return
	}
	added := &modelDeletion{source.TimeRange{MinTime: minTime, MaxTime: maxTime}, map[*modelSeries]int{}, map[*modelSeries][]int64{}}
	for _, series := range h.model.series {
		if !series.isRetired && series.matches(matchers) {
			added.deletedCounts[series] = len(series.deleted)
			added.timestamps[series] = slices.DeleteFunc(slices.Collect(maps.Keys(series.samples)), func(time int64) bool { return time < minTime || time > maxTime })
		}
	}
	h.pendingDeletions = append(h.pendingDeletions, added)
	id := uint64(len(h.pendingDeletions))
	h.applyAndLog(func() { require.True(h.t, h.store.BeginDeletion(id, [][]*labels.Matcher{matchers}, minTime, maxTime)) })
}

func (m *model) finishDeletion(finished *modelDeletion) {
	for series, timestamps := range finished.timestamps {
		m.addChange()
		for _, time := range timestamps {
			// A sample that replaces one of another deletion is a later write.
			if !slices.ContainsFunc(series.deleted[finished.deletedCounts[series]:], func(sample modelSample) bool { return sample.timestamp == time }) {
				m.deleteSamples(series, time, time)
			}
		}
	}
}

func TestReaderSeparatesTheSamplesOfPendingDeletions(t *testing.T) {
	s := openTestStore(t, Options{})
	ids := s.createHost("host", 2)
	selector := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "index", "0")}}
	for id, timestamp := range []int64{20, 10} {
		s.appendScrape(timestamp, ids, Saved)
		require.True(t, s.BeginDeletion(uint64(id+1), selector, math.MinInt64, math.MaxInt64))
	}
	s.appendScrape(15, ids, Saved)
	s.advance(20)
	epoch := s.LastBarrier()
	listTimestamps := func(id uint64) (timestamps []int64) {
		reader, err := s.OpenReader(epoch, tenant.Anonymous)
		require.NoError(t, err)
		defer reader.Close()
		selected, minTime, maxTime := reader.SelectPendingSamples(id, 2, 0, 100)
		require.NoError(t, reader.Scan(selected, minTime, maxTime, func(_ int, samples *Samples) { timestamps = append(timestamps, samples.Timestamps...) }))
		return timestamps
	}
	for id := range uint64(3) {
		s.FinishDeletion(id)
		s.advance(20)
		s.checkpoint()
		require.Equal(t, [][]int64{{15, 10, 15, 20}, {20}, {10}}, [][]int64{listTimestamps(0), listTimestamps(1), listTimestamps(2)})
	}
	s.requireSampleCount(4)
}
