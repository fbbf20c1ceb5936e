package tilestore

import (
	"context"

	"panedb/internal/panics"
)

// The waiting jobs retain at most 1/jobMemoryDivisor of the node's budget.
const maxJobCount, jobMemoryDivisor = 16384, 64

type job struct {
	bytes int64
	run   func()
}

// Schedule runs save, which retains that many bytes, in the background. It never blocks, and reports false if the queue is full.
func (s *Store) Schedule(bytes int64, save func()) (isQueued bool) {
	if s.queuedBytes.Add(bytes) <= s.config.Budget.GetLimit()/jobMemoryDivisor && s.HasSpace() {
		select {
		case s.jobs <- job{bytes, save}:
			return true
		default:
		}
	}
	s.queuedBytes.Add(-bytes)
	return false
}

func (s *Store) runJobs(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case next := <-s.jobs:
			if err := panics.CatchCall(next.run); err != nil {
				s.config.Logger.Error("Saving tiles failed", "err", err)
			}
			s.queuedBytes.Add(-next.bytes)
		case <-ctx.Done():
		}
	}
}

// Flush finishes the scheduled jobs and then the requested copies, unless ctx ends first.
func (s *Store) Flush(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.tasks.GetContext(), cancel)()
	done := make(chan struct{})
	select {
	case s.jobs <- job{run: func() { close(done) }}:
	case <-ctx.Done():
	}
	select {
	case <-done:
		s.copyTiles(ctx)
	case <-ctx.Done():
	}
}
