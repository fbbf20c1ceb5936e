package window

import (
	"math"
	"slices"

	"panedb/internal/exactsum"
	"panedb/internal/store"
)

// maxDigestResets bounds the memory of a digest. A series with more is scanned in full.
const maxDigestResets = 512

type timedValue struct {
	timestamp int64
	value     float64
}

// digest stands for the live samples of one series in the interior of a long window:
// the part that all window ends of a Lookahead include. Only the fields of one
// LookaheadKind are maintained. The zero value must be computed before use.
type digest struct {
	isComputed bool
	// isUnsupported marks native histograms, too many resets, or a sum that does not fit two words.
	isUnsupported bool
	count         int32
	first, last   timedValue
	// resets has the timestamp of each sample below its predecessor, and the value of that predecessor.
	// It is nil for most series.
	resets *[]timedValue
	// words has the two terms of the exact sum or, for extremes, the bits of getExtreme.
	words [2]uint64
}

func (d *digest) listResets() []timedValue {
	if d.resets == nil {
		return nil
	}
	return *d.resets
}

func (d *digest) getSum() (high, low float64) {
	return math.Float64frombits(d.words[0]), math.Float64frombits(d.words[1])
}

// getExtreme returns the largest encodeKey. Some sample from timestamp on has it.
func (d *digest) getExtreme() (key, timestamp int64) {
	return int64(d.words[0]) ^ nanKey, int64(d.words[1])
}

// appendBounds adds count samples, which follow those of d, but not their aggregates.
func (d *digest) appendBounds(kind LookaheadKind, count int, first, last timedValue) {
	if d.count == 0 {
		d.first = first
	} else if kind == counterKind && first.value < d.last.value {
		d.appendReset(first.timestamp, d.last.value)
	}
	d.isUnsupported = d.isUnsupported || int(d.count)+count > maxOrdinal/2
	d.count, d.last = d.count+int32(count), last
}

func (d *digest) appendReset(timestamp int64, previous float64) {
	if len(d.listResets()) == maxDigestResets {
		d.isUnsupported = true
		return
	}
	d.resets = new(append(d.listResets(), timedValue{timestamp, previous}))
}

func (d *digest) addTerms(terms ...float64) {
	high, low := d.getSum()
	high, low, isExact := exactsum.AddToWords(high, low, terms)
	d.words, d.isUnsupported = [2]uint64{math.Float64bits(high), math.Float64bits(low)}, d.isUnsupported || !isExact
}

func (d *digest) addExtreme(key, timestamp int64) {
	if extremeKey, _ := d.getExtreme(); key >= extremeKey {
		d.words = [2]uint64{uint64(key ^ nanKey), uint64(timestamp)}
	}
}

// appendSamples adds live samples that follow those of d.
func (d *digest) appendSamples(kind LookaheadKind, added samples) {
	count := len(added.values)
	if count == 0 {
		return
	}
	d.appendBounds(kind, count, added.getSample(0), added.getSample(count-1))
	switch kind {
	case counterKind:
		for index := FindDecrease(added.values); index < count; index += FindDecrease(added.values[index:]) {
			d.appendReset(added.timestamps[index], added.values[index-1])
		}
	case sumKind:
		d.addTerms(added.values...)
	case minimumKind, maximumKind:
		largest, index := findLargestKey(added.values, kind.getInversion()), count-1
		extremeKey, _ := d.getExtreme()
		for largest >= extremeKey && encodeKey(added.values[index], kind.getInversion()) != largest {
			index--
		}
		d.addExtreme(largest, added.timestamps[index])
	}
}

// appendHeader adds the samples of a header, if it has all that the kind needs.
func (d *digest) appendHeader(kind LookaheadKind, header *store.RowHeader) (isAccepted bool) {
	if kind == counterKind && !header.IsNonDecreasing || kind == sumKind && !header.IsSumExact {
		return false
	}
	d.appendBounds(kind, header.Count, timedValue{header.FirstTime, header.First}, timedValue{header.LastTime, header.Last})
	switch kind {
	case sumKind:
		d.addTerms(header.SumHigh, header.SumLow)
	case minimumKind, maximumKind:
		d.addExtreme(max(encodeKey(header.Min, kind.getInversion()), encodeKey(header.Max, kind.getInversion())), header.FirstTime)
	}
	return true
}

// removeSamples drops the first count of edge, which begins with the samples of d. It reports
// false if d must be computed again: its extreme has left, or its new first sample is not in edge.
func (d *digest) removeSamples(kind LookaheadKind, edge samples, count int) bool {
	switch {
	case count == 0:
		return true
	case count == int(d.count):
		*d = digest{isComputed: true}
		return true
	case count == len(edge.values):
		return false
	}
	d.count, d.first = d.count-int32(count), edge.getSample(count)
	switch kind {
	case counterKind:
		if d.resets != nil {
			*d.resets = slices.DeleteFunc(*d.resets, func(reset timedValue) bool { return reset.timestamp <= d.first.timestamp })
		}
	case sumKind:
		for _, value := range edge.values[:count] {
			d.addTerms(-value)
		}
	case minimumKind, maximumKind:
		_, extremeTime := d.getExtreme()
		return extremeTime >= d.first.timestamp
	}
	return true
}

// appendSubstitutes appends at most two samples with the bounds and the aggregate of d.
func (d *digest) appendSubstitutes(kind LookaheadKind, target *samples) {
	first, last := d.first, d.last
	switch {
	case d.count == 0:
		return
	case d.count == 1:
		target.timestamps, target.values = append(target.timestamps, first.timestamp), append(target.values, first.value)
		return
	case kind == sumKind:
		first.value, last.value = d.getSum()
	case kind == minimumKind || kind == maximumKind:
		extremeKey, _ := d.getExtreme()
		first.value = decodeKey(extremeKey, kind.getInversion())
	}
	target.timestamps, target.values = append(target.timestamps, first.timestamp, last.timestamp), append(target.values, first.value, last.value)
}
