package store

import (
	"bytes"
	"math"
	"slices"
	"time"

	"panedb/internal/store/source"
)

// The search for one duplicate is linear in the samples that a head or a block has of the series.
// A write with many samples of one series, such as an import, therefore searches for all at once.
const (
	// minPreloadCount samples of one series in a write are preloaded.
	minPreloadCount = 64
	// maxPreloadSpan bounds the timestamps of one scan, and maxPreloadValues its values.
	maxPreloadSpan   = uint64(48 * time.Hour / time.Millisecond)
	maxPreloadValues = 4096
)

type storedSample struct {
	value     float64
	histogram []byte
}

// preloadedSeries holds the stored samples of a series at the timestamps of a write. It is nil
// if there are none, and the write has no timestamp twice.
type preloadedSeries map[int64]storedSample

// PreloadSamples speeds up the appends of the given samples and HasValue for their series, and changes no outcome. It is a writer
// method. No other samples may be appended, and none deleted, until ReleasePreloadedSamples.
func (s *Store) PreloadSamples(ids []SeriesID, timestamps []int64) {
	s.writer.valueTimes = valueTimes{ids: ids, timestamps: timestamps}
	frequent := groupFrequentSeries(ids, timestamps)
	if len(frequent) == 0 {
		return
	}
	s.refreshWriterView()
	w := &s.writer
	defer s.guardFaults(w.view).finish(nil)
	var reader *source.Scanner
	for id, sent := range frequent {
		if len(sent) < minPreloadCount || id >= w.nextID || (slices.IsSorted(sent) && sent[0] > w.getMaxTime(id)) {
			continue
		}
		if reader == nil {
			reader, w.preloaded = new(source.Scanner), map[SeriesID]preloadedSeries{}
			s.verified.Reset()
		}
		loaded, err := preloadSeries(reader, w.view.selectSources(math.MaxUint64), id, sent)
		if s.recordError(err) != nil {
			return
		}
		w.preloaded[id] = loaded
	}
}

// ReleasePreloadedSamples ends the effect of PreloadSamples. It is a writer method.
func (s *Store) ReleasePreloadedSamples() {
	s.writer.preloaded, s.writer.valueTimes = nil, valueTimes{}
}

// getMaxTime returns an upper bound of the stored timestamps of a series.
func (w *writerState) getMaxTime(id SeriesID) int64 {
	if cell := w.head.FindCell(id); cell != nil && cell.Load() != 0 {
		return max(w.view.sealedMaxTime, w.head.Nodes.Get(source.CellState(cell.Load()).GetNode()).MaxTime)
	}
	return w.view.sealedMaxTime
}

// groupFrequentSeries returns the timestamps of each series with at least minPreloadCount samples, and of few others.
func groupFrequentSeries(ids []SeriesID, timestamps []int64) (frequent map[SeriesID][]int64) {
	if len(ids) < minPreloadCount {
		return nil
	}
	var counts [4096]uint8
	getCount := func(id SeriesID) *uint8 { return &counts[id*hashMultiplier>>52] }
	for _, id := range ids {
		if count := getCount(id); *count < minPreloadCount {
			*count++
		} else if frequent == nil {
			frequent = map[SeriesID][]int64{}
		}
	}
	for index := 0; frequent != nil && index < len(ids); index++ {
		if id := ids[index]; *getCount(id) == minPreloadCount {
			frequent[id] = append(frequent[id], timestamps[index])
		}
	}
	return frequent
}

// preloadSeries overwrites sent.
func preloadSeries(s *source.Scanner, inputs source.Set, id SeriesID, sent []int64) (preloadedSeries, error) {
	slices.Sort(sent)
	loaded, remaining := preloadedSeries{}, slices.Compact(sent)
	hasRepeats := len(remaining) < len(sent)
	for len(remaining) > 0 {
		count := 1
		for count < len(remaining) && uint64(remaining[count]-remaining[0]) <= maxPreloadSpan {
			count++
		}
		groups, err := findStoredTimestamps(s, inputs, id, remaining[:count])
		for ; err == nil && len(groups) > 0; groups = groups[1:] {
			err = loadStoredSamples(s, inputs, id, groups[0], loaded)
		}
		if err != nil {
			return nil, err
		}
		remaining = remaining[count:]
	}
	if len(loaded) == 0 && !hasRepeats {
		return nil, nil
	}
	return loaded, nil
}

// findStoredTimestamps returns those of the ascending timestamps at which the series has a sample,
// in groups that each span at most maxPreloadValues stored samples.
func findStoredTimestamps(s *source.Scanner, inputs source.Set, id SeriesID, timestamps []int64) (groups [][]int64, err error) {
	s.Reset(inputs, timestamps[0], timestamps[len(timestamps)-1], math.MaxUint64)
	s.SkipValues = true
	err = s.ScanBatches([]SeriesID{id}, func(_ int, stored *source.Batch) {
		groupEnd := 0
		for _, timestamp := range timestamps {
			if index, found := slices.BinarySearch(stored.Timestamps, timestamp); found {
				if index >= groupEnd {
					groups, groupEnd = append(groups, nil), index+maxPreloadValues
				}
				groups[len(groups)-1] = append(groups[len(groups)-1], timestamp)
			}
		}
	})
	return groups, err
}

// loadStoredSamples adds the samples at timestamps, which ascend and are all stored, to loaded.
func loadStoredSamples(s *source.Scanner, inputs source.Set, id SeriesID, timestamps []int64, loaded preloadedSeries) error {
	s.Reset(inputs, timestamps[0], timestamps[len(timestamps)-1], math.MaxUint64)
	return s.ScanBatches([]SeriesID{id}, func(_ int, stored *source.Batch) {
		for _, timestamp := range timestamps {
			index, _ := slices.BinarySearch(stored.Timestamps, timestamp)
			sample := storedSample{value: stored.Values[index]}
			if stored.EncodedHistograms != nil {
				sample.histogram = bytes.Clone(stored.EncodedHistograms[index])
			}
			loaded[timestamp] = sample
		}
	})
}
