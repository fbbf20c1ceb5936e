package delta

import (
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/store"
)

// Before its merge switch, a cluster gives some deltas a former identity, and saves many of one interval as a sum with one
// record. A restore can bring such records into a cluster that is past its switch. The Origin of a record without a
// sender is its former identity, so the two can be compared in either order of their arrival.

// MaxSeparateCount is the most deltas of one series, interval and request that a cluster keeps apart before its merge switch.
const MaxSeparateCount = MaxShift / 4

// NewFormerSumTag takes the sum of the tags of over MaxSeparateCount deltas.
func NewFormerSumTag(tagSum uint64, duration int64) Tag {
	return NewTag(xxh3.HashSeed(nil, tagSum), duration)
}

// MarkFormer states that a record without a sender is from before the merge switch of its cluster.
func (r *Record) MarkFormer() { r.Origin = r.Tag.getIdentity() }

// IsFormer reports whether MarkFormer was called.
func (r *Record) IsFormer() bool { return r.Sender == 0 && r.Origin != 0 && r.Check == 0 }

// HasFormerIdentity reports whether the delta has no sender, and had another identity before the merge switch.
func (r *Record) HasFormerIdentity() bool { return r.Sender == 0 && r.Origin != 0 && r.Check != 0 }

// GetFormerTag needs HasFormerIdentity.
func (r *Record) GetFormerTag() Tag { return Tag(r.Origin).WithDuration(r.Tag.GetDuration()) }

// GetFormerSumTag takes the records with HasFormerIdentity of one interval and request. It returns 0 if they were no sum.
func GetFormerSumTag(records []Record) Tag {
	tags, tagSum := map[Tag]bool{}, uint64(0)
	for index := range records {
		if tag := records[index].GetFormerTag(); !tags[tag] {
			tags[tag], tagSum = true, tagSum+uint64(tag)
		}
	}
	if len(tags) <= MaxSeparateCount {
		return 0
	}
	return NewFormerSumTag(tagSum, records[0].Tag.GetDuration())
}

func (t *Table) observeFormerRecords(records []Record) {
	for index := range records {
		if record := &records[index]; record.IsFormer() {
			t.maxFormerTime = max(t.maxFormerTime, record.GetEnd()+MaxWideShift)
		}
	}
}

// MayHaveFormerRecords is false if no record from minTime on IsFormer.
func (t *Table) MayHaveFormerRecords(minTime int64) bool { return t.maxFormerTime >= minTime }

// ListFormerRecords returns a copy of those of a series from minTime on.
func (t *Table) ListFormerRecords(id store.SeriesID, minTime int64) (listed []Record) {
	for _, record := range t.ListRecords(id, minTime) {
		if record.Timestamp > t.maxFormerTime {
			break
		} else if record.IsFormer() {
			listed = append(listed, record)
		}
	}
	return listed
}

// ListOfInterval returns those of the ascending records that have end and duration, and for which isListed holds.
func ListOfInterval(records []Record, end, duration int64, isListed func(*Record) bool) (listed []Record) {
	for index, _ := Search(records, end); index < len(records) && records[index].Timestamp <= end+MaxWideShift; index++ {
		if record := &records[index]; isListed(record) && record.GetEnd() == end && record.Tag.GetDuration() == duration {
			listed = append(listed, *record)
		}
	}
	return listed
}

// FindFormer returns the one of records that IsFormer and has tag, or nil.
func FindFormer(records []Record, tag Tag) *Record {
	if index := slices.IndexFunc(records, func(record Record) bool { return record.IsFormer() && record.Tag == tag }); index >= 0 {
		return &records[index]
	}
	return nil
}
