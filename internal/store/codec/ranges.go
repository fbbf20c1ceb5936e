package codec

import "slices"

// Range is the elements [From, To) of a sequence.
type Range struct{ From, To int }

// CutRanges appends to selected the parts of ascending ranges within [start, end), relative to start. It also
// returns the ranges that have elements from end on, and the number of selected elements. Every range must end after start.
func CutRanges(selected, ranges []Range, start, end int) (_, remaining []Range, count int) {
	for ; len(ranges) > 0 && ranges[0].From < end; ranges = ranges[1:] {
		part := Range{max(ranges[0].From-start, 0), min(ranges[0].To, end) - start}
		selected, count = append(selected, part), count+part.To-part.From
		if ranges[0].To > end {
			break
		}
	}
	return selected, ranges, count
}

// DecodeRanges is DecodeFloats for the concatenation of ascending, non-empty ranges. It skips the frames between them.
func (d *BatchDecoder) DecodeRanges(ranges []Range, output []float64, stride int) (mayHaveNaN bool, err error) {
	if len(ranges) == 1 {
		return d.DecodeFloats(ranges[0].From, ranges[0].To, output, stride)
	}
	rowCount := len(d.job.positions)
	d.frameValues = slices.Grow(d.frameValues[:0], rowCount*MaxFrameLength)[:rowCount*MaxFrameLength]
	for start := 0; len(ranges) > 0; start, d.length = start+MaxFrameLength, d.length-MaxFrameLength {
		var count int
		d.selected, ranges, count = CutRanges(d.selected[:0], ranges, start, start+MaxFrameLength)
		from, to := MaxFrameLength, MaxFrameLength
		if count > 0 {
			from, to = d.selected[0].From, d.selected[len(d.selected)-1].To
		}
		hasNaN, err := d.DecodeFloats(from, to, d.frameValues, MaxFrameLength)
		if err != nil {
			return false, err
		}
		for row := 0; row < rowCount && count > 0; row++ {
			values, column := d.frameValues[row*MaxFrameLength:], row*stride
			for _, part := range d.selected {
				column += copy(output[column:], values[part.From-from:part.To-from])
			}
		}
		output, mayHaveNaN = output[count:], mayHaveNaN || hasNaN
	}
	return mayHaveNaN, nil
}
