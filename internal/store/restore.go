package store

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/runs"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// ReplaceEmptyStore makes a Store that was just opened from another cluster's checkpoint the successor of one without
// series, whose last barrier is last. That must be after this Store's. Its epoch stays empty, no earlier one is readable,
// and the next one shows all samples as a rewrite. It is a writer method.
func (s *Store) ReplaceEmptyStore(last topology.Epoch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	empty := *s.epochs.getLast()
	empty.number, empty.watermark, empty.seriesCount = last.Number, max(last.Watermark, empty.watermark), 0
	s.epochs.barriers, s.epochs.expiredNumber = []barrier{empty}, last.Number-1
	s.epochs.updateLowestCutoff()
	s.InvalidateHistory()
}

// HashLabels returns hash of the stored labels of a series, which hash must not keep. isKnown is false for an unknown or retired id. It is a writer method.
func (s *Store) HashLabels(id SeriesID, hash func([]labels.Label) uint64) (_ uint64, isKnown bool) {
	s.refreshWriterView()
	w := &s.writer
	defer s.guardFaults(w.view).finish(nil)
	part := w.view.findIndexPart(id)
	if part == nil || id >= w.nextID || w.view.retired.contains(id) {
		return 0, false
	}
	return hash(part.AppendLabels(make([]labels.Label, 0, 32), id)), true
}

// ListTenants returns tenant.Anonymous, and then by name every other tenant that may have a series. It is for backups, not for the requests of a tenant.
func (r *Reader) ListTenants() (_ []tenant.ID, err error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	defer r.guardFaults().finish(&err)
	names := map[string]bool{}
	for _, candidates := range r.view.listParts(runs.Run{End: r.barrier.seriesCount}, minTimestamp) {
		pairCount, getPair := candidates.part.ListPairs(tenant.Label)
		for position := range pairCount {
			names[strings.Clone(candidates.part.GetPairValue(getPair(position)))] = true
		}
	}
	ids := []tenant.ID{tenant.Anonymous}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		id, err := tenant.Parse(name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}
