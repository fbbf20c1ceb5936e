package source

import "panedb/internal/store/codec"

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
	keptCount, start := 0, f.Origin
	for index := 0; index < len(timestamps); start += f.Interval {
		if distance := timestamps[index] - start; distance >= f.Interval {
			start += distance - distance%f.Interval
		}
		const skipLength = 8
		for index+skipLength < len(timestamps) && timestamps[index+skipLength] < start {
			index += skipLength
		}
		for index < len(timestamps) && timestamps[index] < start {
			index++
		}
		from := index
		for ; index < len(timestamps) && timestamps[index] < start+f.Width; index++ {
			timestamps[keptCount] = timestamps[index]
			keptCount++
		}
		if from < index {
			ranges = append(ranges, codec.Range{From: firstIndex + from, To: firstIndex + index})
		}
	}
	return timestamps[:keptCount], ranges
}
