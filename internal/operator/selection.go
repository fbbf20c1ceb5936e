package operator

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"panedb/internal/operator/local"
	"panedb/internal/store"
	"panedb/internal/store/runs"
)

// selection is the series of a baseSet in one partition. An update matches only new series.
type selection struct {
	parts []*store.Selection
	ids   runs.List
}

// updateSeries returns at least the series with samples in the range.
func (s *selection) updateSeries(reader *store.Reader, bases local.BaseSet, samples local.TimeRange) runs.List {
	for range bases.Bases[len(s.parts):] {
		s.parts = append(s.parts, store.NewSelection(nil))
	}
	isChanged, lists := false, make([]runs.List, len(s.parts))
	for i, part := range s.parts {
		part.SetMatchers(bases.Bases[i])
		isChanged = reader.UpdateSelection(part, samples.MinTime, samples.MaxTime) || isChanged
		part.SetMatchers(nil)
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
	size atomic.Pointer[selectionSize]
}

// selectionSize is the number of series that were selected for a time range.
type selectionSize struct {
	seriesCount int
	samples     local.TimeRange
}

// isValidFor reports whether both ends of samples are within two minutes of those that were counted.
func (s *selectionSize) isValidFor(samples local.TimeRange) bool {
	const maxDistance = 2 * 60_000
	isNear := func(a, b int64) bool { return max(a-b, b-a) <= maxDistance }
	return s != nil && isNear(s.samples.MinTime, samples.MinTime) && isNear(s.samples.MaxTime, samples.MaxTime)
}

type selectionKey struct {
	bases      local.Identity
	instanceID store.InstanceID
	// These are logarithms, to base 4, of the length of the time range and of the age of its end.
	lengthClass, ageClass int
}

func (f *family) newSelectionKey(partition *Partition) selectionKey {
	const ageUnit = 5 * 60_000
	samples := f.ages.GetSampleRange(f.allSteps)
	age := max(partition.Reader.Epoch().Watermark-samples.MaxTime, 0)
	return selectionKey{f.bases, partition.Reader.GetInstanceID(), bits.Len64(uint64(samples.GetLength())) / 2, bits.Len64(uint64(age/ageUnit)) / 2}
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
	samples := f.ages.GetSampleRange(f.allSteps)
	ids := updated.updateSeries(partition.Reader, bases, samples)
	f.sharedWork.addSelection(searchWeight*float64(len(bases.Bases)), len(ids), runWeight)
	if partition.Reader.Err() == nil && c.ctx.Err() == nil {
		const runBytes, runCopyCount = 16, 2
		cached.selection = updated
		cached.size.Store(&selectionSize{ids.Count(), samples})
		c.selections.Put(key, cached, int64(bases.GetBytes()+runBytes*runCopyCount*len(ids)))
	}
	return ids
}

// findSelectionSize returns the size of the last selection of a family, or nil unless that was for about the same time range.
func (c *call) findSelectionSize(f *family, partition *Partition) *selectionSize {
	if cached, found := c.selections.Get(f.newSelectionKey(partition)); found {
		if size := cached.size.Load(); size.isValidFor(f.ages.GetSampleRange(f.allSteps)) {
			return size
		}
	}
	return nil
}

// countSeries searches the index only if findSelectionSize fails.
func (c *call) countSeries(f *family, partition *Partition) int {
	if size := c.findSelectionSize(f, partition); size != nil {
		return size.seriesCount
	}
	return c.selectSeries(f, partition).Count()
}
