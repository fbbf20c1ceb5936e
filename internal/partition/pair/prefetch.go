package pair

import (
	"slices"
	"unsafe"

	"panedb/internal/store"
	"panedb/internal/store/cpu"
)

// prefetchLength is the number of elections whose cache misses PrefetchElections overlaps.
const prefetchLength = 64

// PrefetchElections starts to load the elections of ids. It takes each step for all series in turn.
func (t *Tracker) PrefetchElections(ids []store.SeriesID) {
	var pages [prefetchLength]*electionPage
	for batch := range slices.Chunk(ids, prefetchLength) {
		for index, id := range batch {
			if index > 0 && id/electionPageLength == batch[index-1]/electionPageLength {
				pages[index] = pages[index-1]
			} else {
				pages[index] = t.pages.Find(id / electionPageLength)
			}
		}
		cpu.PrefetchAll(pages[:len(batch)])
		for index, id := range batch {
			if series := pages[index].findElection(id % electionPageLength); series != nil {
				cpu.PrefetchRange(unsafe.Pointer(series), int(unsafe.Sizeof(*series)))
			}
		}
	}
}
