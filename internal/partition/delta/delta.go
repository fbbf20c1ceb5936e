// Package delta gives each OTLP delta of a series a timestamp of its own, and finds it again for a resend.
//
// The store takes an equal value at a saved timestamp for a resend, but two deltas can end in one
// millisecond. So a Table has the identity of every saved delta of the lateness window. An older
// delta is a resend if the store has its value, unless an ExpiredSet shows that it is another.
package delta

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// MaxWideShift is the most milliseconds by which a delta is stored after its end, and MaxShift that before topology.ClusterVersion8.
const MaxShift, MaxWideShift = 16, 999

// Tag describes a sample that is a delta, and is 0 for any other.
type Tag uint64

// NewTag takes a hash of what tells the delta from others of its series, and the milliseconds
// from its start to its end, which are negative if it has no interval.
func NewTag(identity uint64, duration int64) Tag {
	return Tag(1 + identity%math.MaxUint32).WithDuration(duration)
}

// WithDuration returns a Tag with the same identity.
func (t Tag) WithDuration(duration int64) Tag {
	return Tag(min(max(duration, -1), math.MaxInt32)+1)<<32 | Tag(t.getIdentity())
}

// GetDuration returns -1 for a sample with no interval.
func (t Tag) GetDuration() int64 { return int64(t>>32) - 1 }

func (t Tag) getIdentity() uint32 { return uint32(t) }

// Check tells apart the deltas with an equal Tag. It is 0, which agrees with any other, before topology.ClusterVersion8.
// Its high half is a further part of the identity, and its low half also covers the value, which a sum does not show.
type Check uint32

// NewCheck takes the identity of NewTag, and a hash of the values.
func NewCheck(identity, valueHash uint64) Check {
	return max(Check(identity>>48)<<16|Check(uint16(xxh3.HashSeed(nil, identity+valueHash))), 1)
}

func (c Check) hasIdentityOf(other Check) bool { return c == 0 || other == 0 || c>>16 == other>>16 }

// ConflictsWith reports whether two deltas with one identity have different values.
func (c Check) ConflictsWith(other Check) bool { return c != 0 && other != 0 && c != other }

// Record is the delta that is saved at Timestamp.
type Record struct {
	Timestamp int64
	Tag       Tag
	Sender    uint32 // the pair.SenderID that delivered it first
	// Origin is equal for the copies of a delta whose identities differ between senders, and 0 for any other delta.
	// Without a sender, it is the former identity; see former.go.
	Origin uint32
	Check  Check
	shift  uint16
	// sourceShift is 1 plus the shift in the source of a backup, or 0 if the delta is not restored.
	sourceShift uint16
}

// GetIdentity is equal for a delta and its resend, if both have a Check or neither.
func (r *Record) GetIdentity() uint64 { return uint64(r.Check>>16)<<32 | uint64(r.Tag.getIdentity()) }

// NeedsVersion8 reports whether only topology.ClusterVersion8 can decode the record.
func (r *Record) NeedsVersion8() bool {
	return r.Check != 0 || r.shift > MaxShift || r.sourceShift > MaxShift+1
}

// NewOrigin returns a Record.Origin, which is 0 only if hash is. Its high half is 0 unless isWide, which needs topology.ClusterVersion7.
func NewOrigin(hash uint32, isWide bool) uint32 {
	origin := min(hash, 1+hash%math.MaxUint16)
	if isWide && hash != 0 {
		origin |= max(hash>>16, 1) << 16
	}
	return origin
}

// HasWideOrigin reports whether NewOrigin has set the high half of Origin.
func (r *Record) HasWideOrigin() bool { return r.Sender != 0 && r.Origin > math.MaxUint16 }

func (r *Record) hasOriginOf(other *Record) bool {
	return r.Origin == other.Origin || r.HasWideOrigin() != other.HasWideOrigin() && uint16(r.Origin) == uint16(other.Origin)
}

// GetEnd returns the timestamp that the sender gave the delta.
func (r *Record) GetEnd() int64 { return r.Timestamp - int64(r.shift) }

// Search returns the index of the first of the ascending records from timestamp on.
func Search(records []Record, timestamp int64) (index int, isEqual bool) {
	if last := len(records) - 1; last < 0 || records[last].Timestamp < timestamp {
		return last + 1, false
	} else if last == 0 || records[last-1].Timestamp < timestamp {
		return last, records[last].Timestamp == timestamp
	}
	return slices.BinarySearchFunc(records, timestamp, func(record Record, target int64) int { return cmp.Compare(record.Timestamp, target) })
}

// Find returns the one of the ascending records that has the identity of the delta sought, or nil.
func Find(records []Record, sought *Record) *Record {
	end, identity := sought.GetEnd(), sought.Tag.getIdentity()
	first, _ := Search(records, end)
	for sample := range IterateSamples(records[first:]) {
		if sample[0].Timestamp > end+MaxWideShift {
			break
		}
		index := 0
		if len(sample) > 1 {
			index, _ = slices.BinarySearchFunc(sample, identity, compareIdentity)
		}
		for ; index < len(sample) && sample[index].Tag.getIdentity() == identity; index++ {
			if record := &sample[index]; record.Check.hasIdentityOf(sought.Check) && (record.Timestamp <= end+MaxShift || record.GetEnd() == end) {
				return record
			}
		}
	}
	return nil
}

// IterateSamples yields each run of the ascending records with one Timestamp.
func IterateSamples(records []Record) iter.Seq[[]Record] {
	return func(yield func([]Record) bool) {
		for rest := records; len(rest) > 0; {
			length := countFirstSample(rest)
			if !yield(rest[:length]) {
				return
			}
			rest = rest[length:]
		}
	}
}

func countFirstSample(records []Record) (length int) {
	if len(records) == 1 || records[1].Timestamp != records[0].Timestamp {
		return 1
	}
	length, _ = Search(records, records[0].Timestamp+1)
	return length
}

func compareIdentity(record Record, identity uint32) int {
	return cmp.Compare(record.Tag.getIdentity(), identity)
}

// FindCopy returns the one of the ascending records that another sender has delivered for added, whose Timestamp is its end.
// It returns nil if there is none, or if added has a record with its own identity.
func FindCopy(records []Record, added Record) *Record {
	end := added.Timestamp
	if added.Origin == 0 || added.Sender == 0 || Find(records, &added) != nil {
		return nil
	}
	for index, _ := Search(records, end); index < len(records) && records[index].Timestamp <= end+MaxWideShift; index++ {
		record := &records[index]
		if record.hasOriginOf(&added) && record.Sender != 0 && record.Sender != added.Sender && record.GetEnd() == end && record.Tag.GetDuration() == added.Tag.GetDuration() {
			return record
		}
	}
	return nil
}
