package store

import "panedb/internal/store/runs"

// SkipSeriesIDs continues with nextID, as if the series before it had been created and retired. It is a
// writer method, with which tests reach the IDs of years of churn. It does not pass the last allowed ID.
func (s *Store) SkipSeriesIDs(nextID SeriesID) {
	s.refreshWriterView()
	w := &s.writer
	skipped := runs.FromRange(w.nextID, min(nextID, s.getEndID()))
	if len(skipped) == 0 {
		return
	}
	w.nextID = skipped[0].End
	s.updateView(func(next *view) {
		next.memtables = append(next.memtables, s.newMemtable(w.nextID))
		next.retired = &retiredSet{next.retired.epoch, runs.Unite([]runs.List{next.retired.ids, skipped})}
	})
	s.refreshWriterView()
}

// skipToNextWrap continues a few IDs before a multiple of 2^32, if series were created since the last barrier. The
// series of different epochs thus share their low 32 bits, and code that truncates an ID confuses them.
func (s *Store) skipToNextWrap() {
	const distance = 3
	if nextID := s.writer.nextID; nextID > s.epochs.getLast().seriesCount && !s.hasLegacyIDs.Load() {
		s.SkipSeriesIDs(((nextID+distance)>>32+1)<<32 - distance)
	}
}
