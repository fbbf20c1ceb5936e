package pair

import "slices"

const (
	// minGridLength timestamps can show that they have a scrape interval.
	minGridLength = minDoubledCount + 1
	// storedGridMargin is the time around a run, in milliseconds, whose stored samples show their interval.
	storedGridMargin = 60_000
)

// scrapeGrid holds ascending timestamps, and their median gap.
type scrapeGrid struct {
	timestamps []int64
	interval   int64
}

// isRegularGap reports whether the timestamps at index-1 and index are consecutive scrapes, with some jitter.
func (g scrapeGrid) isRegularGap(index int) bool {
	deviation := g.timestamps[index] - g.timestamps[index-1] - g.interval
	return max(deviation, -deviation) <= g.interval/4
}

// newScrapeGrid reports whether at least three quarters of the gaps of timestamps are regular.
func newScrapeGrid(timestamps []int64) (grid scrapeGrid, isRegular bool) {
	if len(timestamps) < minGridLength {
		return grid, false
	}
	gaps := listSortedGaps(timestamps)
	grid, regularCount := scrapeGrid{timestamps, gaps[(len(gaps)-1)/2]}, 0
	for index := 1; index < len(timestamps); index++ {
		if grid.isRegularGap(index) {
			regularCount++
		}
	}
	return grid, 4*regularCount >= 3*len(gaps)
}

// countSplitGaps returns the number of regular gaps that contain one of the ascending others.
func (g scrapeGrid) countSplitGaps(others []int64) (count int) {
	for index := 1; index < len(g.timestamps); index++ {
		if next, _ := slices.BinarySearch(others, g.timestamps[index-1]+1); next < len(others) && others[next] < g.timestamps[index] && g.isRegularGap(index) {
			count++
		}
	}
	return count
}

// ListInterleavedScrapes takes two ascending lists of timestamps. If each has a scrape interval, and one has samples
// between consecutive scrapes of the other, it returns the indexes of those of added that double a scrape of stored.
// A copy, a superset, irregular samples and samples that fill gaps give none.
func ListInterleavedScrapes(added, stored []int64) (indexes []int) {
	foreign := slices.DeleteFunc(slices.Clone(stored), func(timestamp int64) bool { return hasTimestampWithin(added, timestamp, 0) })
	if len(added) == 0 || !slices.ContainsFunc(foreign, func(timestamp int64) bool { return added[0] < timestamp && timestamp < added[len(added)-1] }) {
		return nil
	}
	addedGrid, isAddedRegular := newScrapeGrid(added)
	storedGrid, isStoredRegular := newScrapeGrid(stored)
	if !isAddedRegular || !isStoredRegular || max(storedGrid.countSplitGaps(added), addedGrid.countSplitGaps(foreign)) < minDoubledCount {
		return nil
	}
	for index, timestamp := range added {
		if !hasTimestampWithin(stored, timestamp, 0) && hasTimestampWithin(foreign, timestamp, storedGrid.interval*3/4) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listSamplesAroundForeign takes the ascending timestamps of a whole run, and those that are stored. If they share none, a stored sample within
// whole shows another source. If one side has a scrape interval, it returns the indexes of whole that double a scrape, so that gaps can be filled.
// If neither has, it returns those within the range of stored, and the next on each side. If both have, ListInterleavedScrapes decides instead.
func listSamplesAroundForeign(whole, stored []int64) (indexes []int) {
	start, _ := slices.BinarySearch(stored, whole[0])
	end, _ := slices.BinarySearch(stored, whole[len(whole)-1])
	if start == end || slices.ContainsFunc(whole, func(timestamp int64) bool { return hasTimestampWithin(stored, timestamp, 0) }) {
		return nil
	}
	wholeGrid, isWholeRegular := newScrapeGrid(whole)
	storedGrid, isStoredRegular := newScrapeGrid(stored)
	for index, timestamp := range whole {
		var isDoubled bool
		switch {
		case isWholeRegular && isStoredRegular:
		case isWholeRegular:
			isDoubled = hasTimestampWithin(stored, timestamp, wholeGrid.interval/2)
		case isStoredRegular:
			isDoubled = hasTimestampWithin(stored, timestamp, storedGrid.interval/2)
		default:
			isDoubled = whole[min(index+1, len(whole)-1)] > stored[0] && whole[max(index-1, 0)] < stored[len(stored)-1]
		}
		if isDoubled {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// hasTimestampWithin reports whether one of the ascending timestamps is at most distance from timestamp.
func hasTimestampWithin(timestamps []int64, timestamp, distance int64) bool {
	next, _ := slices.BinarySearch(timestamps, timestamp-distance)
	return next < len(timestamps) && timestamps[next] <= timestamp+distance
}
