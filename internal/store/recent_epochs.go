package store

import "panedb/internal/topology"

// ListPaneEpochs returns, in order, the last readable epoch of each watermark from minWatermark on that precedes the Reader's epoch.
func (r *Reader) ListPaneEpochs(minWatermark int64) (epochs []topology.Epoch) {
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	for _, applied := range r.store.epochs.barriers {
		if applied.watermark < minWatermark || applied.number >= r.epoch.Number {
			continue
		} else if count := len(epochs); count > 0 && epochs[count-1].Watermark == applied.watermark {
			epochs = epochs[:count-1]
		}
		epochs = append(epochs, topology.Epoch{Number: applied.number, Watermark: applied.watermark})
	}
	return epochs
}
