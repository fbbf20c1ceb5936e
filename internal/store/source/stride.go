package source

import (
	"panedb/internal/sliceutil"
	"panedb/internal/store/codec"
)

// Stride selects periodic windows of a time range: the first Width milliseconds of each
// Interval, from the start of the range on. The zero value selects the whole range.
type Stride struct{ Width, Interval int64 }

// WindowFilter is a Stride whose first window begins at origin.
type WindowFilter struct {
	Stride
	Origin int64
}

// selectSamples removes, in place, the timestamps between the windows. None is before f.origin. It appends
// the indexes of the others, plus firstIndex, to ranges.
func (f WindowFilter) selectSamples(timestamps []int64, firstIndex int, ranges []codec.Range) ([]int64, []codec.Range) {
	if f.Interval == 0 {
		return timestamps, append(ranges, codec.Range{From: firstIndex, To: firstIndex + len(timestamps)})
	}
	keptCount, start, skipCount, length := 0, f.Origin, 0, 0
	for index := 0; index < len(timestamps); start += f.Interval {
		if distance := timestamps[index] - start; distance >= f.Interval {
			start += distance - distance%f.Interval
		}
		skipCount = sliceutil.CountThroughNear(timestamps[index:], start-1, skipCount)
		index += skipCount
		if length = sliceutil.CountThroughNear(timestamps[index:], start+f.Width-1, length); length > 0 {
			ranges = append(ranges, codec.Range{From: firstIndex + index, To: firstIndex + index + length})
			keptCount, index = keptCount+copy(timestamps[keptCount:], timestamps[index:index+length]), index+length
		}
	}
	return timestamps[:keptCount], ranges
}
