package delta

import (
	"slices"

	"panedb/internal/store"
)

// From topology.ClusterVersion7 on, one sample can be the sum of several deltas. Each keeps its own record, so a resend
// finds it in any grouping. Those records have an equal Timestamp, and are ordered by identity.

// IsInSum reports whether several records of a series have timestamp.
func (t *Table) IsInSum(id store.SeriesID, timestamp int64) bool {
	records := t.ListRecords(id, timestamp)
	return len(records) > 1 && records[1].Timestamp == timestamp
}

// GetSumRange returns the first and the last timestamp at which the sum of the deltas of records is at most maxShift after each.
func GetSumRange(records []Record, maxShift int64) (minTime, maxTime int64) {
	minTime, maxTime = records[0].GetEnd(), records[0].GetEnd()+maxShift
	for index := range records {
		end := records[index].GetEnd()
		minTime, maxTime = max(minTime, end), min(maxTime, end+maxShift)
	}
	return minTime, maxTime
}

// FindFreeTimestamp returns the first one of the GetSumRange of records at which a series has no record.
func (t *Table) FindFreeTimestamp(id store.SeriesID, records []Record) (timestamp int64, isFound bool) {
	minTime, maxTime := GetSumRange(records, t.getMaxShift())
	_, timestamp, isFound = findGap(t.records[id], minTime, maxTime)
	return timestamp, isFound
}

// AddSum moves the records of added to the free timestamp, and inserts them. oldestTime is the start of the lateness window.
func (t *Table) AddSum(id store.SeriesID, added []Record, timestamp, oldestTime int64) {
	for index := range added {
		record := &added[index]
		record.Timestamp, record.shift = timestamp, uint16(timestamp-record.GetEnd())
	}
	slices.SortFunc(added, func(left, right Record) int { return compareIdentity(left, right.Tag.getIdentity()) })
	records := t.records[id]
	if len(records)+len(added) > cap(records) {
		kept := t.ListRecords(id, oldestTime)
		records = append(slices.Grow([]Record(nil), len(kept)*5/4+len(added)), kept...)
	}
	index, _ := Search(records, timestamp)
	t.setRecords(id, slices.Insert(records, index, added...))
}

// restoreSum is Restore for the records of one sum. If some of its deltas are saved here, the store compares the two samples.
func (t *Table) restoreSum(id store.SeriesID, sources []Record, oldestTime int64) {
	timestamp, hasKnownDelta := sources[0].Timestamp, false
	if timestamp < oldestTime {
		return
	}
	for index := range sources {
		source := &sources[index]
		source.sourceShift = source.shift + 1
		if known := Find(t.records[id], source); known != nil {
			known.sourceShift, hasKnownDelta = source.sourceShift, true
		}
	}
	_, isTaken := Search(t.records[id], timestamp)
	isFree := !isTaken
	if isTaken {
		timestamp, isFree = t.FindFreeTimestamp(id, sources)
	}
	if isFree && !hasKnownDelta {
		t.AddSum(id, sources, timestamp, oldestTime)
	}
}
