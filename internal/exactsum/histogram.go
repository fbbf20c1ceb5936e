package exactsum

import (
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// Histogram is an exact, retractable sum of native histograms. The zero value is
// an empty sum.
//
// Terms with different bucket layouts are summed separately, and reduced to the
// coarsest schema only by Divide, so that retracting the last coarse term
// restores the finer resolution.
type Histogram struct{ layouts []*layoutSum }

// layoutSum is the sum of the terms that have one bucket layout.
type layoutSum struct {
	schema        int32
	zeroThreshold float64
	customValues  []float64
	// keys is ascending, and identifies the element of sums at the same index.
	keys []componentKey
	sums Vector
}

// componentKey is a kind times 2^32, plus 2^31 and a bucket index.
type componentKey uint64

// The kinds of component. Every layoutSum starts with the first three.
const (
	kindCount = iota
	kindSum
	kindZeroCount
	kindPositive
	kindNegative
)

func newComponentKey(kind int, bucket int32) componentKey {
	return componentKey(kind)<<32 | componentKey(uint32(bucket)^1<<31)
}

func (k componentKey) split() (kind int, bucket int32) { return int(k >> 32), int32(uint32(k) ^ 1<<31) }

func (l *layoutSum) getTermCount() int { return int(l.sums.counts[kindCount]) }

// findComponents returns the index of the first of count consecutive keys, which it inserts if
// necessary. The index is at least from.
func (l *layoutSum) findComponents(first componentKey, count, from int) int {
	index := from
	// Keys are mostly consecutive from there on.
	if from < len(l.keys) && l.keys[from] < first {
		if index += int(min(first-l.keys[from], componentKey(len(l.keys)-1-from))); l.keys[index] != first {
			index, _ = slices.BinarySearch(l.keys, first)
		}
	}
	if last := index + count - 1; last >= len(l.keys) || l.keys[index] != first || l.keys[last] != first+componentKey(count-1) {
		l.insertComponents(first, count, index)
	}
	return index
}

// insertComponents gives the count keys from first on the indexes from index on, and moves each element at most once.
func (l *layoutSum) insertComponents(first componentKey, count, index int) {
	heldCount, _ := slices.BinarySearch(l.keys[index:], first+componentKey(count))
	v, end, missingCount := &l.sums, index+heldCount, count-heldCount
	l.keys, v.high, v.low, v.counts = insertZeros(l.keys, end, missingCount), insertZeros(v.high, end, missingCount), insertZeros(v.low, end, missingCount), insertZeros(v.counts, end, missingCount)
	for source := end - 1; source >= index; source-- {
		if target := index + int(l.keys[source]-first); target != source {
			v.high[target], v.low[target], v.counts[target] = v.high[source], v.low[source], v.counts[source]
			v.high[source], v.low[source], v.counts[source] = 0, 0, 0
		}
	}
	for i := range count {
		l.keys[index+i] = first + componentKey(i)
	}
}

func insertZeros[T any](elements []T, index, count int) []T {
	elements = slices.Grow(elements, count)[:len(elements)+count]
	copy(elements[index+count:], elements[index:])
	clear(elements[index:][:count])
	return elements
}

func isSameFloat(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

// newLayoutSum allocates room for some more than bucketCount buckets, since those of the terms differ.
func newLayoutSum(schema int32, zeroThreshold float64, customValues []float64, bucketCount int) *layoutSum {
	layout, capacity := &layoutSum{schema: schema, zeroThreshold: zeroThreshold, customValues: customValues}, kindPositive+bucketCount+bucketCount/4
	layout.keys = append(make([]componentKey, 0, capacity), newComponentKey(kindCount, 0), newComponentKey(kindSum, 0), newComponentKey(kindZeroCount, 0))
	words := make([]float64, 2*capacity)
	layout.sums = Vector{high: words[:kindPositive:capacity], low: words[capacity:][:kindPositive], counts: make([]int32, kindPositive, capacity)}
	return layout
}

// findLayout returns the sum of a layout, which it creates for bucketCount buckets if necessary.
func (h *Histogram) findLayout(schema int32, zeroThreshold float64, customValues []float64, bucketCount int) *layoutSum {
	for _, layout := range h.layouts {
		if layout.schema == schema && isSameFloat(layout.zeroThreshold, zeroThreshold) && slices.EqualFunc(layout.customValues, customValues, isSameFloat) {
			return layout
		}
	}
	h.layouts = append(h.layouts, newLayoutSum(schema, zeroThreshold, slices.Clone(customValues), bucketCount))
	return h.layouts[len(h.layouts)-1]
}

// Add adds one valid histogram.
func (h *Histogram) Add(term *histogram.FloatHistogram) {
	layout := h.findLayout(term.Schema, term.ZeroThreshold, term.CustomValues, len(term.PositiveBuckets)+len(term.NegativeBuckets))
	layout.sums.Add(kindCount, term.Count)
	layout.sums.Add(kindSum, term.Sum)
	layout.sums.Add(kindZeroCount, term.ZeroCount)
	layout.addBuckets(kindPositive, term.PositiveSpans, term.PositiveBuckets)
	layout.addBuckets(kindNegative, term.NegativeSpans, term.NegativeBuckets)
}

// addBuckets adds each span as one range, without the empty buckets at its ends.
func (l *layoutSum) addBuckets(kind int, spans []histogram.Span, buckets []float64) {
	var bucket int32
	index := kindPositive
	for _, span := range spans {
		counts, first := buckets[:span.Length], bucket+span.Offset
		buckets, bucket = buckets[span.Length:], first+int32(span.Length)
		for len(counts) > 0 && counts[0] == 0 {
			counts, first = counts[1:], first+1
		}
		for len(counts) > 0 && counts[len(counts)-1] == 0 {
			counts = counts[:len(counts)-1]
		}
		// AddRange would skip a stale marker, and indexes that wrap around are not consecutive keys.
		if slices.ContainsFunc(counts, matrix.IsAbsent) || int64(first)+int64(len(counts)) > math.MaxInt32 {
			for i, count := range counts {
				l.sums.Add(l.findComponents(newComponentKey(kind, first+int32(i)), 1, kindPositive), count)
			}
		} else if len(counts) > 0 {
			index = l.findComponents(newComponentKey(kind, first), len(counts), index)
			l.sums.AddRange(index, counts)
			index += len(counts)
		}
	}
}

// Merge adds all terms of other.
func (h *Histogram) Merge(other *Histogram) { h.combine(other, 1) }

// Retract is the inverse of Merge.
func (h *Histogram) Retract(other *Histogram) { h.combine(other, -1) }

func (h *Histogram) combine(other *Histogram, sign int32) {
	for _, source := range other.layouts {
		h.findLayout(source.schema, source.zeroThreshold, source.customValues, len(source.keys)-kindPositive).combine(source, sign)
	}
	h.layouts = slices.DeleteFunc(h.layouts, func(layout *layoutSum) bool { return layout.getTermCount() == 0 })
}

// combine adds or retracts source, whose schema is l's or a finer one.
func (l *layoutSum) combine(source *layoutSum, sign int32) {
	if l.schema == source.schema && l.getTermCount() == 0 {
		l.sums.Clear(0, len(l.keys))
		l.sums.high, l.sums.low, l.sums.counts, l.keys = l.sums.high[:0], l.sums.low[:0], l.sums.counts[:0], append(l.keys[:0], source.keys...)
		l.sums.Grow(len(l.keys))
	}
	index := 0
	if l.schema == source.schema {
		for from, count := 0, 0; from < len(source.keys); from, index = from+count, index+count {
			count = 1
			for from+count < len(source.keys) && source.keys[from+count] == source.keys[from]+componentKey(count) {
				count++
			}
			index = l.findComponents(source.keys[from], count, index)
			l.sums.combine(index, &source.sums, from, 1, count, sign)
		}
		return
	}
	for from, key := range source.keys {
		if kind, bucket := key.split(); kind >= kindPositive {
			// Bucket i ends at 2^(i / 2^schema), so the coarser index rounds up.
			key = newComponentKey(kind, int32((int64(bucket)-1)>>(source.schema-l.schema)+1))
		}
		index = l.findComponents(key, 1, index)
		l.sums.combineElement(index, &source.sums, from, sign)
	}
}

// Count returns the number of terms.
func (h *Histogram) Count() (count int) {
	for _, layout := range h.layouts {
		count += layout.getTermCount()
	}
	return count
}

// Bytes returns the approximate heap size. h may be nil.
func (h *Histogram) Bytes() (bytes int) {
	for i := 0; h != nil && i < len(h.layouts); i++ {
		layout := h.layouts[i]
		bytes += int(unsafe.Sizeof(*h)+unsafe.Sizeof(*layout)) + 8*(cap(layout.keys)+len(layout.customValues)) + layout.sums.Bytes()
	}
	return bytes
}

// reduceLayouts returns the sum at the coarsest schema, or nil if the layouts
// have different zero thresholds or custom buckets.
func (h *Histogram) reduceLayouts() *layoutSum {
	if len(h.layouts) == 1 {
		return h.layouts[0]
	}
	var reduced *layoutSum
	for _, layout := range h.layouts {
		if !histogram.IsExponentialSchema(layout.schema) || !isSameFloat(layout.zeroThreshold, h.layouts[0].zeroThreshold) {
			return nil
		}
		if reduced == nil || layout.schema < reduced.schema {
			reduced = newLayoutSum(layout.schema, layout.zeroThreshold, nil, 0)
		}
	}
	for _, layout := range h.layouts {
		reduced.combine(layout, 1)
	}
	return reduced
}

// Divide returns the sum divided by a positive divisor, with every component
// correctly rounded, as a compacted gauge histogram. It reports false if the sum
// is empty, or if its terms have different zero thresholds or custom buckets.
func (h *Histogram) Divide(divisor int64) (*histogram.FloatHistogram, bool) {
	layout := h.reduceLayouts()
	if layout == nil {
		return nil, false
	}
	result := &histogram.FloatHistogram{
		CounterResetHint: histogram.GaugeType, Schema: layout.schema, ZeroThreshold: layout.zeroThreshold, CustomValues: layout.customValues,
		Count: layout.sums.Divide(kindCount, divisor), Sum: layout.sums.Divide(kindSum, divisor), ZeroCount: layout.sums.Divide(kindZeroCount, divisor),
	}
	result.PositiveSpans, result.PositiveBuckets = layout.divideBuckets(kindPositive, divisor)
	result.NegativeSpans, result.NegativeBuckets = layout.divideBuckets(kindNegative, divisor)
	return result, true
}

func (l *layoutSum) divideBuckets(kind int, divisor int64) (spans []histogram.Span, buckets []float64) {
	var nextBucket int32
	for index, key := range l.keys {
		keyKind, bucket := key.split()
		if keyKind != kind {
			continue
		}
		count := l.sums.Divide(index, divisor)
		if count == 0 {
			continue
		}
		if len(spans) == 0 || bucket != nextBucket {
			spans = append(spans, histogram.Span{Offset: bucket - nextBucket})
		}
		if spans[len(spans)-1].Length++; buckets == nil {
			buckets = make([]float64, 0, len(l.keys)-index)
		}
		buckets, nextBucket = append(buckets, count), bucket+1
	}
	return spans, buckets
}

// Encode appends the sum, unrounded. The enclosing format carries the version.
//
//	histogram = uvarint(n) n*layout
//	layout    = varint(schema) float64(zero threshold) uvarint(n) n*float64(custom bound)
//	            uvarint(m) m*uvarint(bucket key - previous key) (3+m)*element
func (h *Histogram) Encode(encoder *wire.Encoder) {
	encoder.Count(len(h.layouts))
	for _, layout := range h.layouts {
		encoder.Varint(int64(layout.schema))
		encoder.Float64(layout.zeroThreshold)
		encoder.Count(len(layout.customValues))
		encoder.Float64s(layout.customValues)
		encoder.Count(len(layout.keys) - kindPositive)
		for i := kindPositive; i < len(layout.keys); i++ {
			encoder.Uvarint(uint64(layout.keys[i] - layout.keys[i-1]))
		}
		layout.sums.Encode(encoder, 0, len(layout.keys))
	}
}

// Decode adds the sum that Encode wrote.
func (h *Histogram) Decode(decoder *wire.Decoder) {
	for count := decoder.Count(); count > 0 && decoder.Err() == nil; count-- {
		layout := newLayoutSum(int32(decoder.Varint()), decoder.Float64(), nil, 0)
		if boundCount := decoder.Count(); boundCount > 0 {
			layout.customValues = make([]float64, boundCount)
			decoder.Float64s(layout.customValues)
		}
		for range decoder.Count() {
			previous := layout.keys[len(layout.keys)-1]
			key := previous + componentKey(decoder.Uvarint())
			if kind, _ := key.split(); key <= previous || kind != kindPositive && kind != kindNegative {
				decoder.Failf("histogram sum has the bucket key %#x after %#x", key, previous)
				return
			}
			layout.keys = append(layout.keys, key)
		}
		layout.sums.Grow(len(layout.keys) - layout.sums.Len())
		layout.sums.Decode(decoder, 0, len(layout.keys))
		h.Merge(&Histogram{layouts: []*layoutSum{layout}})
	}
}
