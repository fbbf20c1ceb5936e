package replica

import (
	"context"
	"slices"

	"panedb/internal/replica/consensus"
)

// maxReaders bounds the concurrent ReadIndex calls of one group.
const maxReaders = 1 << 16

// reader is a waiting ReadIndex call.
type reader struct {
	ticket uint64
	index  uint64 // 0 until the leader has confirmed the ticket
	done   chan error
}

// ReadIndex waits until the local state machine has applied every command that
// was committed before the call, and returns the index it waited for. It works
// on any replica, learners included. Concurrent calls share one round trip.
func (h *Host) ReadIndex(ctx context.Context, id GroupID) (uint64, error) {
	r := &reader{done: make(chan error, 1)}
	err := h.updateReplica(id, func(g *group) error {
		switch status := g.status.Load(); {
		case g.failure != nil:
			return g.failure
		case status.Recovering:
			return newRecoveringError(status)
		case len(g.readers) >= maxReaders:
			return ErrOverloaded.Errorf("%d reads are waiting for %s", len(g.readers), id)
		}
		r.ticket = g.touch().RequestRead()
		g.readers = append(g.readers, r)
		return nil
	})
	if err != nil {
		return 0, err
	}
	select {
	case err := <-r.done:
		return r.index, err
	case <-ctx.Done():
		h.update(func() {
			g := h.getGroup(id)
			g.readers = slices.DeleteFunc(g.readers, func(other *reader) bool { return other == r })
		})
		return 0, ctx.Err()
	}
}

func (g *group) releaseReaders(reads []consensus.Read, applied uint64) {
	g.readers = slices.DeleteFunc(g.readers, func(r *reader) bool {
		for _, read := range reads {
			if r.index == 0 && r.ticket <= read.Ticket {
				r.index = read.Index
			}
		}
		if r.index == 0 || r.index > applied {
			return false
		}
		r.done <- nil
		return true
	})
}

func (g *group) failReaders(err error) {
	for _, r := range g.readers {
		r.done <- err
	}
	g.readers = nil
}
