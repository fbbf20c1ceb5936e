package pair

import (
	"slices"
	"sort"

	"panedb/internal/store"
	"panedb/internal/wire"
)

// maxWriterRuns bounds a writerTable, which forgets its oldest series first.
const maxWriterRuns = 1024

// seriesWriters describes the senders of a series since its creation. The zero value means that they are unknown.
type seriesWriters struct {
	// sender is SeveralSenders if there are several.
	sender SenderID
	// isImported is set if the first sender, and the second if there is one, began with an import.
	isImported bool
}

// writerRun holds the series from start to before end.
type writerRun struct {
	start, end store.SeriesID
	seriesWriters
}

// writerTable lists series by ascending ID. The store has no senders, and timestamps alone
// cannot tell a pair from two imports of one sender.
type writerTable []writerRun

// ObserveNewSeries follows the creation of the series from firstID on, by a write with the parallel ids and senders.
func (t *Tracker) ObserveNewSeries(firstID store.SeriesID, ids []store.SeriesID, senders []SenderID, isImport bool) {
	creators := make([]SenderID, t.Store.GetNextSeriesID()-firstID)
	for index := 0; index < len(ids) && len(creators) > 0; index++ {
		if id := ids[index]; id >= firstID && int(id-firstID) < len(creators) {
			creators[id-firstID] = senders[index]
		}
	}
	for offset, sender := range creators {
		id := firstID + store.SeriesID(offset)
		t.writers = appendWriterRun(t.writers, writerRun{id, id + 1, seriesWriters{sender, isImport}})
	}
	t.writers.removeOldestRuns()
}

// appendWriterRun omits a run that is empty or has no sender, and merges equal neighbors.
func appendWriterRun(runs []writerRun, run writerRun) []writerRun {
	switch last := len(runs) - 1; {
	case run.start == run.end || run.sender == 0:
	case last >= 0 && runs[last].end == run.start && runs[last].seriesWriters == run.seriesWriters:
		runs[last].end = run.end
	default:
		runs = append(runs, run)
	}
	return runs
}

// observeSender records that sender, which is 0 in a restore, writes a series.
func (t *writerTable) observeSender(id store.SeriesID, sender SenderID, isImport bool) (writers seriesWriters) {
	index := sort.Search(len(*t), func(index int) bool { return (*t)[index].end > id })
	if index == len(*t) || (*t)[index].start > id {
		return writers
	}
	run := (*t)[index]
	if run.sender == sender || run.sender == SeveralSenders {
		return run.seriesWriters
	}
	if sender != 0 {
		writers = seriesWriters{SeveralSenders, run.isImported && isImport}
	}
	start, end := max(index-1, 0), min(index+2, len(*t))
	parts := []writerRun{{run.start, id, run.seriesWriters}, {id, id + 1, writers}, {id + 1, run.end, run.seriesWriters}}
	var merged []writerRun
	for _, part := range slices.Concat((*t)[start:index], parts, (*t)[index+1:end]) {
		merged = appendWriterRun(merged, part)
	}
	*t = slices.Replace(*t, start, end, merged...)
	t.removeOldestRuns()
	return writers
}

func (t *writerTable) removeOldestRuns() { *t = (*t)[max(len(*t)-maxWriterRuns, 0):] }

// encode appends: count (start end sender:4 isImported:byte)*.
func (t *writerTable) encode(encoder *wire.Encoder) {
	encoder.Count(len(*t))
	for _, run := range *t {
		store.EncodeID(encoder, run.start)
		encoder.WideUint32(run.end, 0)
		encoder.Uint32(run.sender)
		encoder.Bool(run.isImported)
	}
}

func (t *writerTable) decode(decoder *wire.Decoder) {
	for range decoder.Count() {
		*t = append(*t, writerRun{store.DecodeID(decoder), decoder.WideUint32(0), seriesWriters{decoder.Uint32(), decoder.Bool()}})
	}
}
