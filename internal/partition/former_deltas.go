package partition

import (
	"slices"

	"panedb/internal/partition/delta"
	"panedb/internal/store"
)

// A restored sample from before the merge switch of its source can hold deltas that senders deliver here under other
// identities; see delta.Record.IsFormer. Its record does not show whether it is a sum. So a delta and such a sample
// of one interval conflict, unless the former identities show that they are equal or distinct.

type deltaInterval struct {
	id            store.SeriesID
	end, duration int64
}

// compareWithFormerDeltas precedes the appending of a write, and handles its deltas that a restored sample may hold.
func (a *appender) compareWithFormerDeltas() {
	r, write := a.replica, a.write
	oldestTime := r.GetOldestAcceptedTime()
	indexesByInterval, formerRecords := map[deltaInterval][]int{}, map[store.SeriesID][]delta.Record{}
	for index, tag := range write.deltas {
		added, id := write.newDeltaRecord(index), write.references[index]
		if !added.HasFormerIdentity() || a.outcomes[index] != store.Saved || added.Timestamp < oldestTime || !r.deltas.MayHaveFormerRecords(added.Timestamp) {
			continue
		} else if _, isListed := formerRecords[id]; !isListed {
			formerRecords[id] = r.deltas.ListFormerRecords(id, oldestTime)
		}
		interval := deltaInterval{id, added.Timestamp, tag.GetDuration()}
		indexesByInterval[interval] = append(indexesByInterval[interval], index)
	}
	for interval, indexes := range indexesByInterval { // They do not affect each other.
		a.compareIntervalWithFormerDeltas(interval, indexes, formerRecords[interval.id])
	}
}

func (a *appender) compareIntervalWithFormerDeltas(interval deltaInterval, indexes []int, formerRecords []delta.Record) {
	r, records := a.replica, a.replica.deltas.ListRecords(interval.id, interval.end)
	// A sample that is not restored yet is left to compareFormerSample.
	restored := delta.ListOfInterval(formerRecords, interval.end, interval.duration, func(record *delta.Record) bool {
		return r.store.HasSample(interval.id, record.Timestamp, record.Timestamp)
	})
	if len(restored) == 0 {
		return
	}
	added := make([]delta.Record, len(indexes))
	for position, index := range indexes {
		added[position] = a.write.newDeltaRecord(index)
	}
	isRestoredSum := delta.FindFormer(restored, delta.GetFormerSumTag(added)) != nil
	mayBeInSum := slices.ContainsFunc(restored, func(former delta.Record) bool {
		return !slices.ContainsFunc(added, func(record delta.Record) bool { return record.GetFormerTag() == former.Tag })
	})
	for position, index := range indexes {
		switch tag := added[position].GetFormerTag(); {
		case delta.Find(records, &added[position]) != nil:
		case isRestoredSum:
			a.outcomes[index] = store.Duplicate
		case delta.FindFormer(restored, tag) != nil:
			a.write.deltas[index] = tag
		case mayBeInSum:
			a.outcomes[index] = store.Conflict
		}
	}
}

// compareFormerSample sets the outcome of the restored sample at index, unless it is distinct from all deltas that senders have delivered.
func (a *appender) compareFormerSample(index int, former delta.Record) {
	r, id := a.replica, a.write.references[index]
	records, end, duration := r.deltas.ListRecords(id, former.GetEnd()), former.GetEnd(), former.Tag.GetDuration()
	delivered := delta.ListOfInterval(records, end, duration, (*delta.Record).HasFormerIdentity)
	if len(delivered) == 0 {
		return
	} else if a.appendFloatsBefore(index); r.store.HasSample(id, former.Timestamp, former.Timestamp) {
		return // An earlier attempt has restored it.
	}
	r.store.ReleasePreloadedSamples() // They cover only the timestamps of the command.
	restored := delta.ListOfInterval(records, end, duration, (*delta.Record).IsFormer)
	for sample := range delta.IterateSamples(delivered) {
		switch isEqual := func(record delta.Record) bool { return record.GetFormerTag() == former.Tag }; {
		case delta.GetFormerSumTag(sample) == former.Tag, slices.ContainsFunc(sample, isEqual) && r.deltas.IsInSum(id, sample[0].Timestamp):
			a.outcomes[index] = store.Duplicate
		case isEqual(sample[0]):
			a.appendSampleAt(index, sample[0].Timestamp)
		case slices.ContainsFunc(sample, func(record delta.Record) bool { return delta.FindFormer(restored, record.GetFormerTag()) == nil }):
			a.outcomes[index] = store.Conflict
		}
		if a.outcomes[index] == store.Duplicate {
			return
		}
	}
}
