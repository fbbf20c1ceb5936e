package exactsum

import (
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"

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

// findComponent returns the index of a key, which it inserts if necessary. The
// index is at least from.
func (l *layoutSum) findComponent(key componentKey, from int) int {
	if from < len(l.keys) && l.keys[from] == key {
		return from
	}
	offset, found := slices.BinarySearch(l.keys[from:], key)
	if !found {
		l.keys = slices.Insert(l.keys, from+offset, key)
		l.sums.insert(from + offset)
	}
	return from + offset
}

// reserveComponents allocates once what insertions would in several steps.
func (l *layoutSum) reserveComponents(count int) {
	if v, extra := &l.sums, count-len(l.keys); count > cap(l.keys) {
		l.keys, v.high, v.low, v.counts = slices.Grow(l.keys, extra), slices.Grow(v.high, extra), slices.Grow(v.low, extra), slices.Grow(v.counts, extra)
	}
}

// insert makes room for an empty element at index.
func (v *Vector) insert(index int) {
	v.high, v.low, v.counts = slices.Insert(v.high, index, 0), slices.Insert(v.low, index, 0), slices.Insert(v.counts, index, 0)
}

func isSameFloat(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func newLayoutSum(schema int32, zeroThreshold float64, customValues []float64) *layoutSum {
	layout := &layoutSum{schema: schema, zeroThreshold: zeroThreshold, customValues: customValues}
	layout.keys = []componentKey{newComponentKey(kindCount, 0), newComponentKey(kindSum, 0), newComponentKey(kindZeroCount, 0)}
	layout.sums.Grow(len(layout.keys))
	return layout
}

// findLayout returns the sum of a layout, which it creates if necessary.
func (h *Histogram) findLayout(schema int32, zeroThreshold float64, customValues []float64) *layoutSum {
	for _, layout := range h.layouts {
		if layout.schema == schema && isSameFloat(layout.zeroThreshold, zeroThreshold) && slices.EqualFunc(layout.customValues, customValues, isSameFloat) {
			return layout
		}
	}
	h.layouts = append(h.layouts, newLayoutSum(schema, zeroThreshold, slices.Clone(customValues)))
	return h.layouts[len(h.layouts)-1]
}

// Add adds one valid histogram.
func (h *Histogram) Add(term *histogram.FloatHistogram) {
	layout := h.findLayout(term.Schema, term.ZeroThreshold, term.CustomValues)
	layout.sums.AddRange(0, []float64{canonicalizeNaN(term.Count), canonicalizeNaN(term.Sum), canonicalizeNaN(term.ZeroCount)})
	layout.reserveComponents(kindPositive + len(term.PositiveBuckets) + len(term.NegativeBuckets))
	layout.addBuckets(kindPositive, term.PositiveSpans, term.PositiveBuckets)
	layout.addBuckets(kindNegative, term.NegativeSpans, term.NegativeBuckets)
}

// canonicalizeNaN keeps a stale marker from being skipped as an absent term.
func canonicalizeNaN(value float64) float64 {
	if math.IsNaN(value) {
		return math.NaN()
	}
	return value
}

func (l *layoutSum) addBuckets(kind int, spans []histogram.Span, buckets []float64) {
	var bucket int32
	index := 0
	for _, span := range spans {
		bucket += span.Offset
		for _, count := range buckets[:span.Length] {
			if count != 0 {
				index = l.findComponent(newComponentKey(kind, bucket), index)
				l.sums.Add(index, count)
				index++
			}
			bucket++
		}
		buckets = buckets[span.Length:]
	}
}

// Merge adds all terms of other.
func (h *Histogram) Merge(other *Histogram) { h.combine(other, 1) }

// Retract is the inverse of Merge.
func (h *Histogram) Retract(other *Histogram) { h.combine(other, -1) }

func (h *Histogram) combine(other *Histogram, sign int32) {
	for _, source := range other.layouts {
		h.findLayout(source.schema, source.zeroThreshold, source.customValues).combine(source, sign)
	}
	h.layouts = slices.DeleteFunc(h.layouts, func(layout *layoutSum) bool { return layout.getTermCount() == 0 })
}

// combine adds or retracts source, whose schema is l's or a finer one.
func (l *layoutSum) combine(source *layoutSum, sign int32) {
	if l.schema == source.schema && l.getTermCount() == 0 {
		l.sums = Vector{}
		l.keys = slices.Clone(source.keys)
		l.sums.Grow(len(l.keys))
	}
	if l.schema == source.schema && slices.Equal(l.keys, source.keys) {
		l.sums.combine(0, &source.sums, 0, 1, len(l.keys), sign)
		return
	}
	index := 0
	for from, key := range source.keys {
		if kind, bucket := key.split(); kind >= kindPositive {
			// Bucket i ends at 2^(i / 2^schema), so the coarser index rounds up.
			key = newComponentKey(kind, int32((int64(bucket)-1)>>(source.schema-l.schema)+1))
		}
		index = l.findComponent(key, index)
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
			reduced = newLayoutSum(layout.schema, layout.zeroThreshold, nil)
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
		spans[len(spans)-1].Length++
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
		layout := newLayoutSum(int32(decoder.Varint()), decoder.Float64(), nil)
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
