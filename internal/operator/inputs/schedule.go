package inputs

import (
	"math/bits"
	"slices"

	"panedb/internal/store/runs"
)

// schedule is consecutive series that predict a further sample, after interval.
type schedule struct {
	runs.Run
	interval int64
}

// member is consecutive series with one timeline.
type member struct {
	runs.Run
	timeline
}

type hasRun interface{ getRun() runs.Run }

func (s schedule) getRun() runs.Run { return s.Run }

func (m member) getRun() runs.Run { return m.Run }

// sortRuns sorts a concatenation of a few ascending lists.
func sortRuns[Element hasRun](list []Element) {
	length := 1
	for length < len(list) && list[length-1].getRun().Start < list[length].getRun().Start {
		length++
	}
	if length >= len(list) {
		return
	}
	right := slices.Clone(list[length:])
	for sortRuns(right); len(right) > 0; {
		if last := len(right) - 1; length > 0 && list[length-1].getRun().Start > right[last].getRun().Start {
			list[length+last], length = list[length-1], length-1
		} else {
			list[length+last], right = right[last], right[:last]
		}
	}
}

// A span is minSpan milliseconds, doubled up to maxSpanDoublings times.
const (
	minSpan, maxSpanDoublings = 5_000, 6
	maxSpan                   = minSpan << maxSpanDoublings
)

// chooseSpan returns the shortest span that exceeds the intervals of all but a sixteenth of the series, with room for jitter.
func chooseSpan(schedules []schedule) int64 {
	const shareDivisor = 16
	var counts [maxSpanDoublings + 1]int
	remaining := 0
	for _, known := range schedules {
		count := int(known.End - known.Start)
		counts[min(bits.Len64(uint64((known.interval+known.interval/jitterDivisor)/minSpan)), maxSpanDoublings)] += count
		remaining += count
	}
	doublings := 0
	for limit := remaining / shareDivisor; remaining-counts[doublings] > limit; doublings++ {
		remaining -= counts[doublings]
	}
	return minSpan << doublings
}

// findCommonInterval returns the median interval of a sample of schedules, or 0 if there are none.
func findCommonInterval(schedules []schedule) int64 {
	var intervals [9]int64
	for i := 0; i < len(intervals) && len(schedules) > 0; i++ {
		intervals[i] = schedules[i*len(schedules)/len(intervals)].interval
	}
	slices.Sort(intervals[:])
	return intervals[len(intervals)/2]
}

// listSeries returns the series of list, which ascends by ID.
func listSeries[Element hasRun](list []Element) runs.List {
	ids := make(runs.List, 0, len(list))
	for _, element := range list {
		ids = ids.AppendRun(element.getRun())
	}
	return ids
}

func countSeries[Element hasRun](list []Element) (count int) {
	for _, element := range list {
		count += int(element.getRun().End - element.getRun().Start)
	}
	return count
}
