package store

import (
	"math"

	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// OpenCurrentReader returns a Reader that shows all samples that are saved by now, and some later
// ones. They belong to no epoch, so it suits the decisions of a write, but no query. It is a writer method.
func (s *Store) OpenCurrentReader(tenantID tenant.ID) (*Reader, error) {
	last := s.LastBarrier()
	reader, err := s.OpenReader(last, tenantID)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock() // moveIdleReaders reads the epoch of every open Reader.
	defer s.mutex.Unlock()
	reader.epoch, reader.barrier.seriesCount = topology.Epoch{Number: last.Number + 1, Watermark: math.MaxInt64}, s.writer.nextID
	reader.sources = reader.view.selectSources(reader.epoch.Number)
	return reader, nil
}
