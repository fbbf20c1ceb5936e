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

// FindReturningSeries returns the ascending indexes of the samples of the last FindNewSeries whose
// series had ended and would be active again. activatingIndexes omits those that are stored, too
// late or stale markers.
func (e *WriteEncoder) FindReturningSeries(replica *Replica, samples *Samples) (indexes, activatingIndexes []int) {
	if samples.Flags&store.BypassLateness != 0 {
		return nil, nil
	}
	oldestTime := replica.GetOldestAcceptedTime()
	for id, seriesIndexes := range replica.active.groupInactiveSeries(e.ids) {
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
		if isEnded && len(candidates) > 0 {
			indexes, activatingIndexes = append(indexes, seriesIndexes...), append(activatingIndexes, candidates...)
		}
	}
	slices.Sort(indexes)
	slices.Sort(activatingIndexes)
	return indexes, activatingIndexes
}

func (s *Samples) isStaleMarker(index int) bool {
	if len(s.Histograms) > 0 && s.Histograms[index] != nil {
		return value.IsStaleNaN(s.Histograms[index].Sum)
	}
	return value.IsStaleNaN(s.Values[index])
}

// groupInactiveSeries returns, for each known series of ids that is not active, its indexes in ids.
func (a *activeSeries) groupInactiveSeries(ids []store.SeriesID) (indexesByID map[store.SeriesID][]int) {
	a.pagesMutex.RLock()
	defer a.pagesMutex.RUnlock()
	for index, id := range ids {
		page := int(id / activePageLength)
		if id == store.NoSeries || (page < len(a.pages) && a.pages[page] != nil && a.pages[page][id/64%activePageWords].getActiveBits()>>(id%64)&1 != 0) {
			continue
		}
		if indexesByID == nil {
			indexesByID = map[store.SeriesID][]int{}
		}
		indexesByID[id] = append(indexesByID[id], index)
	}
	return indexesByID
}
