package operator

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/topology"
)

// selection is the series of a baseSet in one partition. An update matches only new series.
type selection struct {
	parts []*store.Selection
	ids   runs.List
}

// updateSeries returns at least the series with samples in the range.
func (s *selection) updateSeries(reader *store.Reader, bases baseSet, samples timeRange) runs.List {
	for _, base := range bases.bases[len(s.parts):] {
		s.parts = append(s.parts, store.NewSelection(base))
	}
	isChanged, lists := false, make([]runs.List, len(s.parts))
	for i, part := range s.parts {
		isChanged = reader.UpdateSelection(part, samples.minTime, samples.maxTime) || isChanged
		lists[i] = part.Runs
	}
	if isChanged {
		s.ids = runs.Unite(lists)
	}
	return s.ids
}

// selectionCacheDivisor gives the share of the budget for the selections of families without cached shards.
const selectionCacheDivisor = 128

// cachedSelection serves the requests that differ only in their functions and windows,
// and gives a retry its estimate without a search of the index.
type cachedSelection struct {
	mutex sync.Mutex
	selection
	seriesCount atomic.Int64
}

type selectionKey struct {
	bases     identity
	partition topology.PartitionID
	// lengthClass is the logarithm, to base 4, of the length of the time range.
	lengthClass int
}

func (f *family) newSelectionKey(partition *Partition) selectionKey {
	return selectionKey{f.bases, partition.ID, bits.Len64(uint64(f.ages.getSampleRange(f.allSteps).getLength())) / 2}
}

// selectSeries returns the series of a family without cached shards.
func (c *call) selectSeries(f *family, partition *Partition) runs.List {
	key, bases, searchWeight := f.newSelectionKey(partition), f.program.bases, cachedSearchWeight
	cached, found := c.selections.Get(key)
	if !found {
		cached, searchWeight = &cachedSelection{}, 1
	}
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	// A panic or a fault leaves the cached selection empty.
	updated := cached.selection
	cached.selection = selection{}
	ids := updated.updateSeries(partition.Reader, bases, f.ages.getSampleRange(f.allSteps))
	f.sharedWork.addSelection(searchWeight*float64(len(bases.bases)), len(ids), runWeight)
	if partition.Reader.Err() == nil {
		const runBytes, runCopyCount = 8, 2
		cached.selection = updated
		cached.seriesCount.Store(int64(ids.Count()))
		c.selections.Put(key, cached, int64(bases.measureBytes()+runBytes*runCopyCount*len(ids)))
	}
	return ids
}

// countSeries returns the number of series in the last selection of a family. If there is none, it makes one.
func (c *call) countSeries(f *family, partition *Partition) int {
	if cached, found := c.selections.Get(f.newSelectionKey(partition)); found {
		return int(cached.seriesCount.Load())
	}
	return c.selectSeries(f, partition).Count()
}
