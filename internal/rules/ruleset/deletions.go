package ruleset

import (
	"encoding/json"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/partition"
	"panedb/internal/summary"
	"panedb/internal/wire"
)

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
	// Inputs holds the deleted samples that the rules with a RetainedThrough read, as EncodeRetainedSeries writes them.
	Inputs []byte `json:"inputs,omitempty"`
	// IsProvisional marks a record whose deletion has hidden nothing yet. Only an evaluation that spans its replacement reads its Inputs.
	IsProvisional bool `json:"isProvisional,omitempty"`
	// Rules is keyed by Rule.GetFrozenKey.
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

// GetFrozenKey is equal for rules that differ only in their query offset. They have equal points, so a deletion applies the latest of their times to all.
func (r *Rule) GetFrozenKey() string { return r.PointsKey + "@" + strconv.FormatInt(r.LoadedAt, 10) }

func DecodeDeletions(encoded []byte) (records []DeletionRecord, err error) {
	if len(encoded) > 0 {
		err = json.Unmarshal(encoded, &records)
	}
	return records, err
}

// applyDeletions sets Rule.Frozen and Rule.Retained from the encoded document, before the set is shared.
func (s *Set) applyDeletions(encoded []byte) error {
	records, err := DecodeDeletions(encoded)
	members := map[string][]*Rule{}
	for _, member := range s.AllRules {
		members[member.GetFrozenKey()] = append(members[member.GetFrozenKey()], member)
	}
	s.RetainingDeletionCount, s.ProvisionalRecords = CountRetainingDeletions(records), map[uint64]bool{}
	for _, record := range records {
		s.DeletionEpoch = max(s.DeletionEpoch, record.Epoch)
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

// NewProvisionalRecord returns a record with only the Inputs and each RetainedThrough of r.
func (r *DeletionRecord) NewProvisionalRecord() DeletionRecord {
	provisional := DeletionRecord{MinTime: r.MinTime, Inputs: r.Inputs, IsProvisional: true, Rules: map[string]FrozenSteps{}}
	for key, steps := range r.Rules {
		if steps.RetainedThrough != 0 {
			provisional.Rules[key] = FrozenSteps{RetainedThrough: steps.RetainedThrough}
		}
	}
	return provisional
}

func (f *FrozenRange) HasDeletedTime(time int64) bool {
	return time >= f.MinTime && time <= f.DeletedThrough
}

// EndsBefore reports whether time is that of the first step of member after the frozen ones.
func (f *FrozenRange) EndsBefore(member *Rule, time int64) bool {
	return f.After < f.Through && time == member.Recorded.GetNextSampleTime(f.Through)
}

func EncodeRetainedSeries(series []summary.Series) []byte {
	if len(series) == 0 {
		return nil
	}
	var encoder wire.Encoder
	encoder.Count(len(series))
	for _, member := range series {
		encoder.Labels(member.Labels)
		encoder.Count(len(member.Timestamps))
		var previous int64
		for _, timestamp := range member.Timestamps {
			encoder.Varint(timestamp - previous)
			previous = timestamp
		}
		encoder.Float64s(member.Values)
		partition.EncodeHistograms(&encoder, member.Histograms)
	}
	return encoder.Bytes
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

func CountRetainingDeletions(records []DeletionRecord) (count int) {
	for _, record := range records {
		if len(record.Inputs) > 0 {
			count++
		}
	}
	return count
}
