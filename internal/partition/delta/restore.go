package delta

import (
	"slices"

	"panedb/internal/store"
)

// RestoreRecords calls Restore for each sample of the ascending sources, which it may change.
func (t *Table) RestoreRecords(id store.SeriesID, sources []Record, oldestTime int64) {
	t.observeFormerRecords(sources)
	for sample := range IterateSamples(sources) {
		if len(sample) == 1 {
			t.Restore(id, sample[0], oldestTime)
		} else {
			t.restoreSum(id, sample, oldestTime)
		}
	}
}

// Restore adds a record of another cluster, before its sample arrives. If another delta has its timestamp
// here, or it is saved here already, FindRestored gives the timestamp for that sample. A repeated call changes nothing.
func (t *Table) Restore(id store.SeriesID, source Record, oldestTime int64) {
	end := source.GetEnd()
	if end < oldestTime {
		return
	}
	if records := t.records[id]; Find(records, &source) == nil {
		if index, isTaken := Search(records, source.Timestamp); isTaken {
			t.Place(id, Record{Timestamp: end, Tag: source.Tag, Sender: source.Sender, Origin: source.Origin, Check: source.Check}, oldestTime)
		} else {
			t.setRecords(id, slices.Insert(records, index, source))
		}
	}
	if placed := Find(t.records[id], &source); placed != nil {
		placed.sourceShift = source.shift + 1
	}
}

// IsRestored reports whether Table.Restore has added or found the record.
func (r *Record) IsRestored() bool { return r.sourceShift != 0 }

// FindRestored returns the record of the delta that the source of a backup has at sourceTime, or nil.
func (t *Table) FindRestored(id store.SeriesID, sourceTime, oldestTime int64) *Record {
	// Few records are beyond the first distance, which has far fewer to examine.
	for _, distance := range [...]int64{MaxShift, MaxWideShift} {
		records := t.ListRecords(id, max(sourceTime-distance, oldestTime))
		for index := 0; index < len(records) && records[index].Timestamp <= sourceTime+distance; index++ {
			if record := &records[index]; record.IsRestored() && record.GetEnd()+int64(record.sourceShift-1) == sourceTime {
				return record
			}
		}
	}
	return nil
}
