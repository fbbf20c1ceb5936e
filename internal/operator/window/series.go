package window

import (
	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
)

type samples struct {
	timestamps []int64
	values     []float64
	token      uint64
	// ordinals is nil, or has the number of samples before each, where some stand for many.
	ordinals []int32
}

func (s samples) getSample(index int) timedValue {
	return timedValue{s.timestamps[index], s.values[index]}
}

// splitAt returns the samples up to a time, and those after it.
func (s samples) splitAt(time int64) (through, after samples) {
	count := sliceutil.CountThrough(s.timestamps, time)
	return samples{timestamps: s.timestamps[:count], values: s.values[:count]}, samples{timestamps: s.timestamps[count:], values: s.values[count:]}
}

// Series is the input of kernels. It reuses its buffers and is not safe for
// concurrent use.
type Series struct {
	// live is all without the stale markers.
	all, live samples
	filtered  samples // storage for live

	hasResets bool
	resets    []int32 // the indexes of the live values that are below their predecessor

	hasPrefixSums bool
	prefixSums    prefixSums
}

// Reset sets the samples, which must stay unchanged while kernels read them.
// Timestamps are strictly ascending. Until Kernel.Reset or ForgetTokens, equal
// nonzero tokens must imply equal timestamps.
func (s *Series) Reset(timestamps []int64, values []float64, token uint64, mayHaveStaleMarkers bool) {
	s.all.timestamps, s.all.values, s.all.token = timestamps, values, token
	s.live.timestamps, s.live.values, s.live.token = timestamps, values, token
	s.hasResets, s.hasPrefixSums, s.live.ordinals = false, false, nil
	if !mayHaveStaleMarkers {
		return
	}
	if index := FindStaleMarker(values); index >= 0 && index == len(values)-1 {
		// The series of a scrape mostly end together, so they still share a token.
		s.live = samples{timestamps: timestamps[:index], values: values[:index]}
		if token != 0 {
			s.live.token = token ^ endedTokenBit
		}
	} else if index >= 0 {
		s.removeStaleMarkers()
	}
}

// FindStaleMarker returns the index of the first stale marker, or -1.
func FindStaleMarker(values []float64) int {
	for index := skipLiveVectors(values); index < len(values); index++ {
		if matrix.IsAbsent(values[index]) {
			return index
		}
	}
	return -1
}

// endedTokenBit marks a token's timestamps without the last. The tokens of a scan
// are small, or near the maximum.
const endedTokenBit = 1 << 62

func (s *Series) removeStaleMarkers() {
	kept := samples{timestamps: s.filtered.timestamps[:0], values: s.filtered.values[:0]}
	for i, value := range s.all.values {
		if !matrix.IsAbsent(value) {
			kept.timestamps, kept.values = append(kept.timestamps, s.all.timestamps[i]), append(kept.values, value)
		}
	}
	s.filtered, s.live = kept, kept
}

func (s *Series) getResets() []int32 {
	if !s.hasResets {
		s.findResets()
	}
	return s.resets
}

func (s *Series) findResets() {
	s.hasResets, s.resets = true, s.resets[:0]
	values := s.live.values
	for index := FindDecrease(values); index < len(values); index += FindDecrease(values[index:]) {
		s.resets = append(s.resets, int32(index))
	}
}

// FindDecrease returns the index of the first value that is below its
// predecessor, or len(values).
func FindDecrease(values []float64) int {
	for i := skipNonDecreasing(values); i < len(values); i++ {
		if values[i] < values[i-1] {
			return i
		}
	}
	return len(values)
}
