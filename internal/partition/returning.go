package partition

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/store"
)

// maxSeriesGap is the longest gap, in milliseconds, after which a series without a stale marker
// continues. It exceeds the time for which a series is active, so that a limit does not refuse
// the existing series of slow senders.
const maxSeriesGap = 3_600_000

// GetOldestAcceptedTime returns the timestamp before which the log refuses new samples that do not bypass lateness.
func (r *Replica) GetOldestAcceptedTime() int64 {
	if watermark := r.LastBarrier().Watermark; watermark != 0 {
		return watermark - r.GetLateness()
	}
	return math.MinInt64
}

// ReturningSeries has ascending indexes of samples whose series are known but not active.
type ReturningSeries struct {
	// Indexes has all samples of the series that have one in another list.
	Indexes []int
	// EndedIndexes and PausedIndexes have the samples that would make a series active again. A paused
	// series has no stale marker, and its gap is under maxSeriesGap, but not its usual interval.
	EndedIndexes, PausedIndexes []int
}

// FindReturningSeries examines the samples of the last FindNewSeries.
func (e *WriteEncoder) FindReturningSeries(replica *Replica, samples *Samples) (found ReturningSeries) {
	if samples.Flags&store.BypassLateness != 0 {
		return found
	}
	oldestTime := replica.GetOldestAcceptedTime()
	e.idWords = store.ListIDWords(e.idWords, e.ids)
	for id, seriesIndexes := range replica.active.groupInactiveSeries(e.ids, e.idWords) {
		candidates := slices.DeleteFunc(slices.Clone(seriesIndexes), func(index int) bool {
			return samples.Timestamps[index] < oldestTime || samples.isStaleMarker(index)
		})
		if len(candidates) == 0 {
			continue
		}
		minTime, maxTime := int64(math.MaxInt64), int64(math.MinInt64)
		for _, index := range candidates {
			minTime, maxTime = min(minTime, samples.Timestamps[index]), max(maxTime, samples.Timestamps[index])
		}
		stored, isEnded := replica.store.FindEndedSeries(id, max(minTime, math.MinInt64+maxSeriesGap)-maxSeriesGap, maxTime)
		candidates = slices.DeleteFunc(candidates, func(index int) bool {
			_, isStored := slices.BinarySearch(stored, samples.Timestamps[index])
			return isStored
		})
		switch {
		case len(candidates) == 0:
		case isEnded:
			found.Indexes, found.EndedIndexes = append(found.Indexes, seriesIndexes...), append(found.EndedIndexes, candidates...)
		case isPaused(stored, minTime):
			found.Indexes, found.PausedIndexes = append(found.Indexes, seriesIndexes...), append(found.PausedIndexes, candidates...)
		}
	}
	slices.Sort(found.Indexes)
	slices.Sort(found.EndedIndexes)
	slices.Sort(found.PausedIndexes)
	return found
}

// isPaused reports whether the gap before nextTime has ended the activity of a series with the stored
// timestamps, and is over twice each gap among those.
func isPaused(stored []int64, nextTime int64) bool {
	if len(stored) == 0 {
		return false
	}
	maxUsualGap := int64((activeGenerations - 1) * generationWidth)
	for index := 1; index < len(stored); index++ {
		maxUsualGap = max(maxUsualGap, 2*(stored[index]-stored[index-1]))
	}
	return nextTime-stored[len(stored)-1] > maxUsualGap
}

func (s *Samples) isStaleMarker(index int) bool {
	if len(s.Histograms) > 0 && s.Histograms[index] != nil {
		return value.IsStaleNaN(s.Histograms[index].Sum)
	}
	return value.IsStaleNaN(s.Values[index])
}

// groupInactiveSeries returns, for each known series of ids that is not active, its indexes in ids.
func (a *activeSeries) groupInactiveSeries(ids []store.SeriesID, idWords []store.IDWord) (indexesByID map[store.SeriesID][]int) {
	a.pagesMutex.RLock()
	defer a.pagesMutex.RUnlock()
	a.prefetchWords(idWords)
	areActive := func(firstID store.SeriesID, mask uint64) bool {
		word := a.findWord(firstID)
		return word != nil && mask&^word.getActiveBits() == 0
	}
	if !slices.ContainsFunc(idWords, func(word store.IDWord) bool {
		return word.GetLowestID() != store.NoSeries && !areActive(word.FirstID, word.Mask)
	}) {
		return nil
	}
	for index, id := range ids {
		if id == store.NoSeries || areActive(id, 1<<(id%64)) {
			continue
		}
		if indexesByID == nil {
			indexesByID = map[store.SeriesID][]int{}
		}
		indexesByID[id] = append(indexesByID[id], index)
	}
	return indexesByID
}
