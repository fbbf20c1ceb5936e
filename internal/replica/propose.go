package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"

	"panedb/internal/errid"
	"panedb/internal/replica/consensus"
)

// MaxCommandBytes is the size of the largest command.
const MaxCommandBytes = consensus.MaxEntryBytes - binary.MaxVarintLen32

// ErrCommandTooLarge is returned for a command of more than MaxCommandBytes.
var ErrCommandTooLarge = errid.Define("command-too-large", errid.Invalid)

const (
	// targetEntryBytes is the size at which the next command starts a new entry.
	targetEntryBytes = 1 << 20
	// commandOverheadBytes is what a command counts for beyond its size.
	commandOverheadBytes = 128
	// proposalTimeoutTicks is how long a former leader waits to learn whether the
	// next one kept its entries.
	proposalTimeoutTicks = 10
)

// batch is the commands of one log entry. The payload of an entry is a sequence
// of commands, each preceded by its size as a uvarint.
type batch struct {
	payload   []byte
	callbacks []func(any, error)
	cost      int64 // in the pending byte counts
	position  consensus.Position
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

// commandQueue holds a group's commands until the next flush.
type commandQueue struct {
	mutex        sync.Mutex
	batches      []*batch
	pendingBytes int64 // the cost of all unfinished batches, here or later
	isClosed     bool
}

func (q *commandQueue) take() []*batch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches := q.batches
	q.batches = nil
	return batches
}

func (q *commandQueue) putBack(batches []*batch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batches = append(batches, q.batches...)
}

func (q *commandQueue) close() []*batch {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	return q.take()
}

// Propose replicates a command without delay, and returns the result of its
// Apply on this node, which must be the leader. After ErrOutcomeUnknown or an
// error of ctx the command may still be applied; after other errors it is not.
func (h *Host) Propose(ctx context.Context, id GroupID, command []byte) (any, error) {
	type outcome struct {
		result any
		err    error
	}
	done := make(chan outcome, 1)
	g, _, err := h.enqueue(id, command, false, func(result any, err error) { done <- outcome{result, err} })
	if err != nil {
		return nil, err
	}
	h.update(func() {
		g.proposeQueued()
		g.touch().MarkUrgent()
	})
	select {
	case outcome := <-done:
		return outcome.result, outcome.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Enqueue is the asynchronous form of Propose, for bulk traffic. It copies the
// command and never blocks. All commands that are pending for a group at the
// next flush become one log entry, in the order of the calls. That flush follows
// ScheduleFlush, or Config.FlushInterval, or is immediate once many bytes wait.
//
// If Enqueue returns nil, done is called exactly once, on a goroutine of the
// host, with the result of Apply or an error as for Propose. It must not block.
func (h *Host) Enqueue(id GroupID, command []byte, done func(result any, err error)) error {
	_, cost, err := h.enqueue(id, command, false, done)
	if err == nil {
		h.addQueuedBytes(cost)
	}
	return err
}

// EnqueueReserved is Enqueue without the limits on pending bytes, so that bulk traffic cannot
// starve the command. The caller bounds the number of such commands, and calls Flush after them.
func (h *Host) EnqueueReserved(id GroupID, command []byte, done func(result any, err error)) error {
	_, _, err := h.enqueue(id, command, true, done)
	return err
}

func (h *Host) enqueue(id GroupID, command []byte, isReserved bool, done func(any, error)) (g *group, cost int64, err error) {
	g = h.getGroup(id)
	if g == nil {
		return nil, 0, h.newNoReplicaError(id)
	}
	if err := g.checkAdmission(len(command)); err != nil {
		return nil, 0, err
	}
	q := &g.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err := g.checkQueue(isReserved); err != nil {
		return nil, 0, err
	}
	if count := len(q.batches); count == 0 || len(q.batches[count-1].payload)+len(command) > targetEntryBytes {
		q.batches = append(q.batches, batchPool.Get().(*batch))
	}
	cost = int64(len(command) + commandOverheadBytes)
	last := q.batches[len(q.batches)-1]
	last.payload = append(binary.AppendUvarint(last.payload, uint64(len(command))), command...)
	last.callbacks = append(last.callbacks, done)
	last.cost += cost
	q.pendingBytes += cost
	h.flusher.pendingBytes.Add(cost)
	return g, cost, nil
}

// CheckCapacity returns the error with which Enqueue would refuse any command of
// the group now, so that a caller can refuse work before it builds the command.
func (h *Host) CheckCapacity(id GroupID) error {
	g := h.getGroup(id)
	if g == nil {
		return h.newNoReplicaError(id)
	}
	if err := g.checkAdmission(0); err != nil {
		return err
	}
	g.queue.mutex.Lock()
	defer g.queue.mutex.Unlock()
	return g.checkQueue(false)
}

// checkQueue requires the mutex of the queue.
func (g *group) checkQueue(isReserved bool) error {
	switch h, q := g.host, &g.queue; {
	case q.isClosed:
		return newClosedError(h.config.Node)
	case isReserved:
	case g.id != MetadataGroup && h.isLowOnSpace.Load():
		return h.newLowOnSpaceError()
	case g.id != MetadataGroup && h.flusher.pendingBytes.Load() >= h.getMaxPendingBytes():
		h.metrics.overloads.Inc()
		return ErrOverloaded.Errorf("node %d has reached its limit of %d bytes of unapplied commands", h.config.Node, h.getMaxPendingBytes())
	case q.pendingBytes >= maxGroupPendingBytes:
		h.metrics.overloads.Inc()
		return ErrOverloaded.Errorf("%s has %d bytes of unapplied commands, the limit is %d", g.id, q.pendingBytes, maxGroupPendingBytes)
	}
	return nil
}

func (g *group) checkAdmission(commandSize int) error {
	h := g.host
	switch status := g.status.Load(); {
	case commandSize > MaxCommandBytes:
		return ErrCommandTooLarge.Errorf("a command of %d bytes exceeds the limit of %d", commandSize, MaxCommandBytes)
	case status == nil || !status.IsLeader:
		return g.newNotLeaderError()
	case status.Err != nil:
		return status.Err
	case g.id == MetadataGroup:
		return nil
	case h.isLogFull.Load():
		h.metrics.overloads.Inc()
		return h.newLogFullError()
	}
	return nil
}

// proposeQueued appends the queued batches to the log. During a leadership
// transfer or a membership change they stay queued until the next flush or tick.
func (g *group) proposeQueued() {
	g.isQueueBlocked = false
	batches := g.queue.take()
	for i, b := range batches {
		var err error
		b.position, err = g.touch().Propose(b.payload)
		if errors.Is(err, consensus.ErrBusy) {
			g.queue.putBack(batches[i:])
			g.isQueueBlocked = true
			return
		} else if err != nil {
			g.publishStatus()
			g.failBatches(batches[i:], g.newNotLeaderError())
			return
		}
		g.proposals = append(g.proposals, b)
		g.host.metrics.proposedBytes.Add(float64(len(b.payload)))
	}
}

func (g *group) tickProposals(isLeader bool) {
	if g.isQueueBlocked {
		g.proposeQueued()
		g.touch().MarkUrgent()
	}
	if isLeader {
		g.lastLeadTick = g.host.tickCount
	} else if len(g.proposals) > 0 && g.host.tickCount-g.lastLeadTick > proposalTimeoutTicks {
		g.failProposals(errors.New("the leader lost its leadership"))
	}
}

// matchProposals returns, for each committed entry, the batch that this node
// proposed, or nil. It returns nil if there is none at all. It fails the batches
// that the entries prove will never be committed.
func (g *group) matchProposals(entries []consensus.Entry) []*batch {
	if len(g.proposals) == 0 {
		return nil
	}
	matches := make([]*batch, len(entries))
	var replaced []*batch
	for i, entry := range entries {
		for len(g.proposals) > 0 && matches[i] == nil {
			b := g.proposals[0]
			if b.position == entry.Position {
				matches[i] = b
			} else if b.position.Less(entry.Position) || b.position.Index <= entry.Index {
				replaced = append(replaced, b)
			} else {
				break
			}
			g.proposals[0] = nil
			g.proposals = g.proposals[1:]
		}
	}
	if len(replaced) > 0 {
		g.failBatches(replaced, g.newNotLeaderError())
	}
	return matches
}

// failProposals gives up on the appended batches, whose outcome stays unknown.
func (g *group) failProposals(cause error) {
	if len(g.proposals) > 0 {
		g.failBatches(g.proposals, g.newOutcomeUnknownError(cause))
		g.proposals = nil
	}
}

func (g *group) newOutcomeUnknownError(cause error) error {
	return ErrOutcomeUnknown.Errorf("a command for %s may or may not be applied: %v", g.id, cause)
}

// failBatches runs the callbacks on another goroutine, outside Host.mutex.
func (g *group) failBatches(batches []*batch, err error) {
	if len(batches) > 0 {
		g.host.goroutines.Go(func() {
			for _, b := range batches {
				g.finishBatch(b, 0, err)
			}
		})
	}
}

// finishBatch passes err to the callbacks after the first answeredCount, and
// recycles the batch.
func (g *group) finishBatch(b *batch, answeredCount int, err error) {
	g.queue.mutex.Lock()
	g.queue.pendingBytes -= b.cost
	g.queue.mutex.Unlock()
	g.host.flusher.pendingBytes.Add(-b.cost)
	for _, done := range b.callbacks[answeredCount:] {
		done(nil, err)
	}
	if cap(b.payload) <= 2*targetEntryBytes {
		clear(b.callbacks)
		*b = batch{payload: b.payload[:0], callbacks: b.callbacks[:0]}
		batchPool.Put(b)
	}
}
