package partition

import (
	"slices"
	"sort"

	"panedb/internal/store"
	"panedb/internal/wire"
)

// maxSoleSenderRuns bounds a soleSenderTable, which forgets its oldest series first.
const maxSoleSenderRuns = 1024

// soleSenderRun holds the series from start to before end.
type soleSenderRun struct {
	start, end store.SeriesID
	sender     SenderID
}

// soleSenderTable lists, by ascending ID, series that no other sender has written since one created
// them. The store has no senders, and timestamps alone cannot tell a pair from two imports of one sender.
type soleSenderTable []soleSenderRun

// addNewSeries follows the creation of the series of write from firstID to before endID.
func (t *soleSenderTable) addNewSeries(write *writeCommand, firstID, endID store.SeriesID) {
	creators := make([]SenderID, endID-firstID)
	for index, id := range write.references {
		if id >= firstID && id < endID {
			creators[id-firstID] = write.senders[index]
		}
	}
	for offset, sender := range creators {
		id, last := firstID+store.SeriesID(offset), len(*t)-1
		if last >= 0 && (*t)[last].end == id && (*t)[last].sender == sender {
			(*t)[last].end++
		} else if sender != 0 {
			*t = append(*t, soleSenderRun{id, id + 1, sender})
		}
	}
	t.removeOldestRuns()
}

// observeSender records that sender writes a series, and reports whether no other has.
func (t *soleSenderTable) observeSender(id store.SeriesID, sender SenderID) (isSole bool) {
	index := sort.Search(len(*t), func(index int) bool { return (*t)[index].end > id })
	if index == len(*t) || (*t)[index].start > id {
		return false
	}
	run := (*t)[index]
	if run.sender != sender {
		parts := []soleSenderRun{{run.start, id, run.sender}, {id + 1, run.end, run.sender}}
		*t = slices.Replace(*t, index, index+1, slices.DeleteFunc(parts, func(part soleSenderRun) bool { return part.start == part.end })...)
		t.removeOldestRuns()
	}
	return run.sender == sender
}

func (t *soleSenderTable) removeOldestRuns() { *t = (*t)[max(len(*t)-maxSoleSenderRuns, 0):] }

// encode appends: count (start:4 end:4 sender:4)*.
func (t *soleSenderTable) encode(encoder *wire.Encoder) {
	encoder.Count(len(*t))
	for _, run := range *t {
		encoder.Uint32(run.start)
		encoder.Uint32(run.end)
		encoder.Uint32(run.sender)
	}
}

func (t *soleSenderTable) decode(decoder *wire.Decoder) {
	for range decoder.Count() {
		*t = append(*t, soleSenderRun{decoder.Uint32(), decoder.Uint32(), decoder.Uint32()})
	}
}
