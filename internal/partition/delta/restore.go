package delta

import (
	"slices"

	"panedb/internal/store"
)

// RestoreRecords calls Restore for each sample of the ascending sources, which it may change.
func (t *Table) RestoreRecords(id store.SeriesID, sources []Record, oldestTime int64) {
	for len(sources) > 0 {
		length := 1
		for length < len(sources) && sources[length].Timestamp == sources[0].Timestamp {
			length++
		}
		if length == 1 {
			t.Restore(id, sources[0], oldestTime)
		} else {
			t.restoreSum(id, sources[:length], oldestTime)
		}
		sources = sources[length:]
	}
}

// Restore adds a record of another cluster, before its sample arrives. If another delta has its timestamp
// here, or it is saved here already, FindRestored gives the timestamp for that sample. A repeated call changes nothing.
func (t *Table) Restore(id store.SeriesID, source Record, oldestTime int64) {
	end := source.GetEnd()
	if end < oldestTime {
		return
	}
	if records := t.records[id]; Find(records, end, source.Tag) == nil {
		if index, isTaken := Search(records, source.Timestamp); isTaken {
			t.Place(id, Record{Timestamp: end, Tag: source.Tag, Sender: source.Sender, Origin: source.Origin}, oldestTime)
		} else {
			t.setRecords(id, slices.Insert(records, index, source))
		}
	}
	if placed := Find(t.records[id], end, source.Tag); placed != nil {
		placed.sourceShift = source.shift + 1
	}
}

// IsRestored reports whether Table.Restore has added or found the record.
func (r *Record) IsRestored() bool { return r.sourceShift != 0 }

// FindRestored returns the record of the delta that the source of a backup has at sourceTime, or nil.
func (t *Table) FindRestored(id store.SeriesID, sourceTime, oldestTime int64) *Record {
	records := t.ListRecords(id, max(sourceTime-MaxShift, oldestTime))
	for index := 0; index < len(records) && records[index].Timestamp <= sourceTime+MaxShift; index++ {
		if record := &records[index]; record.IsRestored() && record.GetEnd()+int64(record.sourceShift-1) == sourceTime {
			return record
		}
	}
	return nil
}
