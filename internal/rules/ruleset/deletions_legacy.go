package ruleset

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/partition"
	"panedb/internal/summary"
	"panedb/internal/wire"
)

// DeletionsDocumentKey names the document that the deletions of release 0.4.0 write.
const DeletionsDocumentKey = "rules-deletions"

// DeletionRecord is an element of the deletions document, a JSON array.
type DeletionRecord struct {
	// Epoch is the first that has the stored samples of the frozen steps. Earlier ones ignore the record.
	Epoch uint64 `json:"epoch"`
	// Selectors and MinTime are those of the deletion. Selectors is empty unless a rule has a DeletedThrough.
	Selectors []string `json:"selectors,omitempty"`
	MinTime   int64    `json:"minTime"`
	// Pairs holds the PairSet of the deleted inputs.
	Pairs       []byte `json:"pairs,omitempty"`
	IsTruncated bool   `json:"isTruncated,omitempty"`
	// Inputs holds the deleted samples that the rules with a RetainedThrough read:
	//
	//	inputs = count (labels count timestampDelta:varint* value:8* histograms)*
	Inputs []byte `json:"inputs,omitempty"`
	// IsProvisional marks a record whose deletion has hidden nothing yet. Only an evaluation that spans its replacement reads its Inputs.
	IsProvisional bool `json:"isProvisional,omitempty"`
	// Rules is keyed by Rule.getFrozenKey.
	Rules map[string]FrozenSteps `json:"rules"`
}

// FrozenSteps says which computed samples of one rule a deletion hides or preserves.
type FrozenSteps struct {
	// The series that can read a deleted one are frozen in (After, Through], and all series at FailedSteps.
	After       int64   `json:"after"`
	Through     int64   `json:"through"`
	FailedSteps []int64 `json:"failedSteps,omitempty"`
	// The rule's own series that the deletion selects have no sample from MinTime to DeletedThrough.
	DeletedThrough int64 `json:"deletedThrough,omitempty"`
	// VisibleThrough is the rule's last evaluated time at a deletion with a DeletedThrough. Retained steps of its readers can read the stale markers through it.
	VisibleThrough int64 `json:"visibleThrough,omitempty"`
	// The steps through RetainedThrough read the Inputs of the record.
	RetainedThrough int64 `json:"retainedThrough,omitempty"`
}

// FrozenRange is the decoded form of FrozenSteps and their DeletionRecord.
type FrozenRange struct {
	FrozenSteps
	EpochNumber uint64
	MatcherSets [][]*labels.Matcher
	MinTime     int64
	Pairs       PairSet
}

// RetainedSamples holds deleted series in label order, which the steps of a rule through a time still read.
type RetainedSamples struct {
	Through int64
	Series  []summary.Series
	// ProvisionalID identifies their record if that is provisional, and is 0 otherwise.
	ProvisionalID uint64
}

func (f FrozenSteps) GetLastTime() int64 { return max(f.Through, f.DeletedThrough, f.RetainedThrough) }

// getFrozenKey is equal for rules that differ only in their query offset. They have equal points, so a deletion applies the latest of their times to all.
func (r *Rule) getFrozenKey() string { return r.PointsKey + "@" + strconv.FormatInt(r.LoadedAt, 10) }

func decodeDeletions(encoded []byte) (records []DeletionRecord, err error) {
	if len(encoded) > 0 {
		err = json.Unmarshal(encoded, &records)
	}
	return records, err
}

// applyDeletions sets Rule.Frozen and Rule.Retained from the encoded document, before the set is shared.
func (s *Set) applyDeletions(encoded []byte) error {
	records, err := decodeDeletions(encoded)
	members := map[string][]*Rule{}
	for _, member := range s.AllRules {
		members[member.getFrozenKey()] = append(members[member.getFrozenKey()], member)
	}
	s.ProvisionalRecords = map[uint64]bool{}
	for _, record := range records {
		s.DeletionEpoch, s.HasDeletionRecords = max(s.DeletionEpoch, record.Epoch), s.HasDeletionRecords || len(record.Rules) > 0
		inputs, err := decodeRetainedSeries(record.Inputs)
		if err != nil {
			return err
		}
		var provisionalID uint64
		if record.IsProvisional {
			provisionalID = xxh3.HashSeed(record.Inputs, record.Epoch)
			s.ProvisionalRecords[provisionalID] = true
		}
		shared := FrozenRange{EpochNumber: record.Epoch, MinTime: record.MinTime, Pairs: decodePairSet(record.Pairs, record.IsTruncated)}
		if shared.MatcherSets, err = compiler.Parser().ParseMetricSelectors(record.Selectors); err != nil {
			return err
		}
		for key, steps := range record.Rules {
			shared.FrozenSteps = steps
			for _, member := range members[key] {
				member.Frozen, member.FrozenThrough = append(member.Frozen, shared), max(member.FrozenThrough, steps.GetLastTime())
				if steps.RetainedThrough != 0 {
					member.Retained = append(member.Retained, RetainedSamples{steps.RetainedThrough, inputs, provisionalID})
				}
			}
		}
	}
	return err
}

func (f *FrozenRange) HasDeletedTime(time int64) bool {
	return time >= f.MinTime && time <= f.DeletedThrough
}

// EndsBefore reports whether time is that of the first step of member after the frozen ones.
func (f *FrozenRange) EndsBefore(member *Rule, time int64) bool {
	return f.After < f.Through && time == member.Recorded.GetNextSampleTime(f.Through)
}

func decodeRetainedSeries(encoded []byte) ([]summary.Series, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	decoder := wire.NewDecoder(encoded)
	series := make([]summary.Series, decoder.Count())
	for i := range series {
		member := summary.Series{Labels: decoder.Labels(), Timestamps: make([]int64, decoder.Count())}
		var timestamp int64
		for index := range member.Timestamps {
			timestamp += decoder.Varint()
			member.Timestamps[index] = timestamp
		}
		member.Values = make([]float64, len(member.Timestamps))
		decoder.Float64s(member.Values)
		member.Histograms = partition.DecodeHistograms(decoder, len(member.Values))
		series[i] = member
	}
	return series, decoder.Finish()
}

// ListRetainedSamples returns those that the rule's step at a time reads, the oldest deletion first.
func (r *Rule) ListRetainedSamples(time int64) (retained []RetainedSamples) {
	for _, candidate := range r.Retained {
		if time <= candidate.Through {
			retained = append(retained, candidate)
		}
	}
	return retained
}

const (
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

func decodePairSet(encoded []byte, isTruncated bool) PairSet {
	decoded := PairSet{map[uint32]uint64{}, isTruncated}
	for ; len(encoded) >= encodedPairBytes; encoded = encoded[encodedPairBytes:] {
		decoded.Masks[binary.LittleEndian.Uint32(encoded)] = binary.LittleEndian.Uint64(encoded[4:])
	}
	return decoded
}
