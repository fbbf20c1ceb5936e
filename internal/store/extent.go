package store

import "math"

// Extent bounds the samples of a Reader, those after its watermark included.
type Extent struct {
	// OldestTime is at most the oldest timestamp, and NewestTime at least the newest.
	OldestTime, NewestTime int64
	// RetentionCutoff is the oldest timestamp that has not expired.
	RetentionCutoff int64
	// DeletionCount rises with each deletion that may have removed a sample.
	DeletionCount uint64
}

// EmptyExtent is that of no samples.
var EmptyExtent = Extent{RetentionCutoff: math.MinInt64, OldestTime: math.MaxInt64, NewestTime: math.MinInt64}

// GetExtent returns the extent of the Reader's samples.
func (r *Reader) GetExtent() Extent {
	extent := Extent{OldestTime: r.GetOldestTime(), RetentionCutoff: r.RetentionCutoff()}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	extent.NewestTime, extent.DeletionCount = r.view.sealedMaxTime, r.view.deletionCount-r.view.savepointCount
	for _, head := range r.view.heads {
		extent.NewestTime = max(extent.NewestTime, head.MaxTime.Load())
	}
	return extent
}

// IncludeOpenPanes makes the Reader also show timestamps after its watermark. It must precede
// every other call. Those samples have no version (invariant I2), so it shows all that were
// saved before the epoch, and some later ones. That suits a backup, but no query.
func (r *Reader) IncludeOpenPanes() {
	r.store.mutex.Lock() // moveIdleReaders reads the epoch of every open Reader.
	defer r.store.mutex.Unlock()
	r.epoch.Watermark = math.MaxInt64
}
