package ruleset

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
)

const (
	// maxDeletedPairs bounds the distinct labels in a PairSet.
	maxDeletedPairs = 100_000
	// groupCount is the number of bits in each half of a mask.
	groupCount       = 32
	encodedPairBytes = 12
)

// PairSet approximates a set of series by the hashes of their labels. An error only freezes one more series.
type PairSet struct {
	// Masks says which series have a label: the low bits by their index, and the high bits by that of the
	// selector that deletes them. So labels of different series are told apart while either are few.
	Masks map[uint32]uint64
	// IsTruncated makes the set contain every series.
	IsTruncated bool
}

func hashPair(name, value string) uint32 {
	return uint32(xxh3.HashStringSeed(value, xxh3.HashString(name)))
}

func (p *PairSet) AddSeries(series labels.Labels, seriesIndex, selectorIndex int) {
	series.Range(func(label labels.Label) {
		p.Masks[hashPair(label.Name, label.Value)] |= 1<<(seriesIndex%groupCount) | 1<<(groupCount+selectorIndex%groupCount)
	})
	if p.IsTruncated = p.IsTruncated || len(p.Masks) > maxDeletedPairs; p.IsTruncated {
		clear(p.Masks)
	}
}

func (p PairSet) Contains(name, value string) bool {
	return p.IsTruncated || p.Masks[hashPair(name, value)] != 0
}

// CanSelect reports whether any of selectors can match one of the series.
func (p PairSet) CanSelect(selectors [][]*labels.Matcher) bool {
	return slices.ContainsFunc(selectors, func(matchers []*labels.Matcher) bool {
		mask := uint64(math.MaxUint64)
		for _, m := range matchers {
			if m.Type == labels.MatchEqual && m.Value != "" && !p.IsTruncated {
				mask &= p.Masks[hashPair(m.Name, m.Value)]
			}
		}
		return uint32(mask) != 0 && mask>>groupCount != 0
	})
}

// EncodeMasks returns each hash and its mask, little-endian.
func (p PairSet) EncodeMasks() (encoded []byte) {
	for hash, mask := range p.Masks {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(encoded, hash), mask)
	}
	return encoded
}

func decodePairSet(encoded []byte, isTruncated bool) PairSet {
	decoded := PairSet{map[uint32]uint64{}, isTruncated}
	for ; len(encoded) >= encodedPairBytes; encoded = encoded[encodedPairBytes:] {
		decoded.Masks[binary.LittleEndian.Uint32(encoded)] = binary.LittleEndian.Uint64(encoded[4:])
	}
	return decoded
}
