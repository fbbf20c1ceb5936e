package store

import (
	"errors"
	"runtime/debug"

	"panedb/internal/store/mapped"
)

// faultGuard turns damage in the files of a view into Store.Err, so that a peer replaces
// the replica. Every entry point that reads mapped memory starts with
//
//	defer s.guardFaults(v).finish(&err)
//
// and no mapped memory leaves the package. Until finish, no file of the Store is evicted.
type faultGuard struct {
	store *Store
	// view is nil for the current view.
	view            *view
	wasPanicOnFault bool
	// reader, unless it is nil, keeps its view until finish.
	reader *Reader
}

func (s *Store) guardFaults(v *view) faultGuard {
	s.evictableFiles.Acquire()
	return faultGuard{s, v, debug.SetPanicOnFault(true), nil}
}

func (r *Reader) guardFaults() faultGuard {
	r.mutex.RLock()
	guard := r.store.guardFaults(r.view)
	guard.reader = r
	return guard
}

// finish recovers from a panic that a damaged file caused, and sets *result, unless
// result is nil. Any other panic continues.
func (g faultGuard) finish(result *error) {
	g.store.evictableFiles.Release()
	debug.SetPanicOnFault(g.wasPanicOnFault)
	if g.reader != nil {
		defer g.reader.mutex.RUnlock()
	}
	cause := recover()
	if cause == nil {
		return
	}
	if g.view == nil {
		g.view = g.store.acquireView()
		defer g.view.Release()
	}
	err := g.store.recordError(g.view.findDamage(cause))
	if err == nil {
		panic(cause)
	}
	if result != nil {
		*result = err
	}
}

// findDamage returns the mapped.ErrInvalid that explains a panic, or nil.
func (v *view) findDamage(cause any) error {
	for _, stored := range v.listFiles() {
		if err := stored.File.ExplainPanic(cause); err != nil {
			return err
		}
	}
	if err, _ := cause.(error); errors.Is(err, mapped.ErrInvalid) {
		return err
	}
	return nil
}
