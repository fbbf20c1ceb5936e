package store

import (
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
)

// Savepoint names a point of the log, so that a later deletion can select the samples that were stored then. Like
// a pending deletion of all series, it keeps later samples in other heads and blocks, and later deletions out of the earlier blocks.
type Savepoint uint64

func (p Savepoint) matches(d *source.Deletion) bool { return d.Sequence == uint64(p) }

// CreateSavepoint is a writer method. It needs topology.ClusterVersion6.
func (s *Store) CreateSavepoint() Savepoint {
	s.refreshWriterView()
	s.addTombstone(source.Deletion{IsPending: true, IDs: runs.FromRange(0, s.writer.nextID), MinTime: minDeletedTime, MaxTime: maxDeletedTime}, false)
	return Savepoint(s.writer.deletionCount)
}

// ReleaseSavepoint is a writer method. No later SampleRange may name released.
func (s *Store) ReleaseSavepoint(released Savepoint) { s.removeTombstones(released.matches) }
