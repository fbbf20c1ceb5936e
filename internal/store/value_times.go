package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/store/source"
)

// The election of a pair's backlog calls HasValue for nearly every sample of the slower sender. A scan of one series
// costs several times its share of a scan of many. So a write with many such calls reads all of its series at once.
const (
	// A write is scanned after minLookupCount calls, and one for each samplesPerLookup of its samples.
	minLookupCount, samplesPerLookup = 8, 128
	// maxValueDistance bounds the range of the scan on each side of that of the call which starts it.
	maxValueDistance = int64(5 * time.Minute / time.Millisecond)
	// The scan ends after the first valueScanLength series with which it has maxValueTimes timestamps.
	valueScanLength, maxValueTimes = 256, 1 << 18
)

// valueTimes holds timestamps of values that the series of the current write have. It can lack any, so it
// proves only that a value exists. That stays true during the write, which deletes none.
type valueTimes struct {
	// ids and timestamps are those of the write. They are nil between writes, and once it is scanned.
	ids         []SeriesID
	timestamps  []int64
	lookupCount int
	bySeries    map[SeriesID][]int64 // ascending
}

// hasKnownValue is HasValue without a guarantee for a result of false.
func (s *Store) hasKnownValue(id SeriesID, minTime, maxTime int64) bool {
	known := &s.writer.valueTimes
	if known.lookupCount++; known.ids != nil && known.lookupCount > minLookupCount+len(known.ids)/samplesPerLookup {
		margin := min(maxTime-minTime, maxValueDistance)
		*known = valueTimes{bySeries: s.readValueTimes(known.ids,
			max(slices.Min(known.timestamps)-margin, minTime-maxValueDistance), min(slices.Max(known.timestamps)+margin, maxTime+maxValueDistance))}
	}
	stored := known.bySeries[id]
	index, _ := slices.BinarySearch(stored, minTime)
	return index < len(stored) && stored[index] <= maxTime
}

// readValueTimes returns the timestamps in the range of some of ids: those that have only floats and no stale marker there.
func (s *Store) readValueTimes(ids []SeriesID, minTime, maxTime int64) (bySeries map[SeriesID][]int64) {
	s.refreshWriterView()
	current, scanner := s.writer.view, &s.writer.sealedScanner
	defer s.guardFaults(current).finish(nil)
	s.verified.Reset()
	ids = current.sortByMetric(ids)
	bySeries = make(map[SeriesID][]int64, len(ids))
	scanner.Reset(current.selectSources(math.MaxUint64), max(minTime, s.epochs.getLast().cutoff), maxTime, math.MaxUint64)
	var times []int64
	for start := 0; start < len(ids) && len(times) < maxValueTimes; start += valueScanLength {
		scanned := ids[start:min(start+valueScanLength, len(ids))]
		err := scanner.ScanBatches(scanned, func(first int, stored *source.Batch) {
			if stored.EncodedHistograms != nil {
				return
			}
			times = append(times, stored.Timestamps...)
			for position := range stored.SeriesCount {
				if !slices.ContainsFunc(stored.GetValues(position), value.IsStaleNaN) {
					bySeries[scanned[first+position]] = times[len(times)-len(stored.Timestamps):]
				}
			}
		})
		if s.recordError(err) != nil {
			return nil
		}
	}
	return bySeries
}

// sortByMetric returns the distinct known series of ids in the order of the rows of blocks.
func (v *view) sortByMetric(ids []SeriesID) []SeriesID {
	type row struct {
		metric uint32
		id     SeriesID
	}
	var rows []row
	isListed := make(map[SeriesID]bool, min(len(ids), valueScanLength))
	for _, id := range ids {
		if isListed[id] {
			continue
		}
		isListed[id] = true
		if metric, found := v.FindMetric(id); found {
			rows = append(rows, row{metric, id})
		}
	}
	slices.SortFunc(rows, func(a, b row) int { return cmp.Or(cmp.Compare(a.metric, b.metric), cmp.Compare(a.id, b.id)) })
	sorted := make([]SeriesID, len(rows))
	for index := range rows {
		sorted[index] = rows[index].id
	}
	return sorted
}
