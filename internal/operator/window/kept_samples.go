package window

import "sort"

// keptSample has the age of a sample, which is Lookahead.lastEnd minus its timestamp, and
// in the low bits its ordinal, which is the number of earlier samples, kept or not.
type keptSample uint64

const ordinalBits, maxOrdinal = 28, 1<<28 - 1

// A keptSample takes 32 bits if its ordinal is below 512 and its age below 139 minutes.
const narrowOrdinalBits, maxNarrowOrdinal, maxNarrowAge = 9, 1<<9 - 1, 1<<23 - 1

func newKeptSample(age int64, ordinal int32) keptSample {
	return keptSample(age)<<ordinalBits | keptSample(ordinal)
}

func (s keptSample) getAge() int64 { return int64(s >> ordinalBits) }

func (s keptSample) getOrdinal() int32 { return int32(s & maxOrdinal) }

func (s keptSample) isNarrow() bool {
	return s.getAge() <= maxNarrowAge && s.getOrdinal() <= maxNarrowOrdinal
}

// sampleList is the kept samples of a run, the oldest first.
type sampleList struct {
	// words has one element per sample or, if isWide is set, two.
	words  []uint32
	isWide bool
}

// newSampleList returns a copy of samples in memory, with room for capacity.
func newSampleList(samples []keptSample, capacity int, memory *slab) (l sampleList) {
	l.isWide = len(samples) > 0 && (!samples[0].isNarrow() || !samples[len(samples)-1].isNarrow())
	if l.isWide {
		capacity *= 2
	}
	l.words = viewAs[uint32](allocateBytes(memory, 4*capacity)[:4*capacity])[:0]
	for _, sample := range samples {
		l.appendSample(sample)
	}
	return l
}

func (l *sampleList) appendSample(sample keptSample) {
	switch {
	case l.isWide:
		l.words = append(l.words, uint32(sample), uint32(sample>>32))
	case sample.isNarrow():
		l.words = append(l.words, uint32(sample.getAge())<<narrowOrdinalBits|uint32(sample.getOrdinal()))
	default:
		samples := append(l.appendTo(nil), sample)
		*l = newSampleList(samples, len(samples), &slab{isSealed: true})
	}
}

func (l *sampleList) appendTo(samples []keptSample) []keptSample {
	for index := range l.getCount() {
		samples = append(samples, l.get(index))
	}
	return samples
}

func (l *sampleList) getCount() int {
	if l.isWide {
		return len(l.words) / 2
	}
	return len(l.words)
}

func (l *sampleList) get(index int) keptSample {
	if l.isWide {
		return keptSample(l.words[2*index+1])<<32 | keptSample(l.words[2*index])
	}
	word := keptSample(l.words[index])
	return word>>narrowOrdinalBits<<ordinalBits | word&maxNarrowOrdinal
}

// countOlder returns the number of samples with at least the given age.
func (l *sampleList) countOlder(age int64) (count int) {
	if l.isWide {
		return sort.Search(l.getCount(), func(index int) bool { return l.get(index).getAge() < age })
	}
	words, limit := l.words, age<<narrowOrdinalBits-1
	for span := len(words) + 1; span > 1; span -= span >> 1 {
		count += span >> 1 & int((limit-int64(words[count+span>>1-1]))>>63)
	}
	return count
}
