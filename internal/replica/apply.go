package replica

import (
	"fmt"
	"slices"

	"panedb/internal/replica/consensus"
	"panedb/internal/wire"
)

const (
	// sharedApplyBytes is the payload that one goroutine applies for several groups:
	// about a millisecond of work. A flush commits a few hundred bytes in each of
	// many groups, and waking a thread for each costs more than the apply.
	sharedApplyBytes = 32 << 10
	// applyOverheadBytes is what an apply counts for beyond its payload.
	applyOverheadBytes = 256
)

// applyTask is the application of consecutive committed entries of one group.
type applyTask struct {
	group        *group
	entries      []consensus.Entry
	batches      []*batch
	installCount uint64

	wasUsable, needsCheckpoint bool
	err                        error
}

// sharedApplies collects the small applies of one Host.update. Their workers are
// claimed. Host.mutex guards it.
type sharedApplies struct {
	tasks     []applyTask
	sizeBytes int
}

// getSharedSize returns sharedApplyBytes or more if the task may be slow.
func (t *applyTask) getSharedSize() int {
	size := applyOverheadBytes
	for i := range t.entries {
		entry := &t.entries[i]
		if size += int(entry.Size); entry.Size > 0 && entry.Data == nil {
			return sharedApplyBytes // It is read from the disk.
		}
	}
	return size
}

func (g *group) scheduleApply(entries []consensus.Entry) {
	h := g.host
	task := applyTask{group: g, entries: entries, batches: g.matchProposals(entries), installCount: g.installCount}
	size := task.getSharedSize()
	if g.id == MetadataGroup || size >= sharedApplyBytes || !g.worker.claim() {
		tasks := []applyTask{task}
		g.scheduleTask(func() { h.runApplies(tasks) })
		return
	}
	shared := &h.sharedApplies
	shared.tasks = append(shared.tasks, task)
	if shared.sizeBytes += size; shared.sizeBytes >= sharedApplyBytes {
		h.startSharedApplies()
	}
}

// startSharedApplies runs the collected applies on one goroutine. The caller
// holds h.mutex.
func (h *Host) startSharedApplies() {
	shared := &h.sharedApplies
	if len(shared.tasks) == 0 {
		return
	}
	tasks := slices.Clone(shared.tasks)
	clear(shared.tasks)
	*shared = sharedApplies{tasks: shared.tasks[:0]}
	h.goroutines.Go(func() {
		h.runApplies(tasks)
		for i := range tasks {
			tasks[i].group.releaseWorker()
		}
	})
}

// runApplies takes either one task of the metadata group or tasks of partitions.
func (h *Host) runApplies(tasks []applyTask) {
	needsSlot := tasks[0].group.id != MetadataGroup
	if needsSlot {
		h.applySlots <- struct{}{}
	}
	for i := range tasks {
		tasks[i].run()
	}
	if needsSlot {
		<-h.applySlots
	}
	h.update(func() {
		for i := range tasks {
			tasks[i].finish()
		}
	})
}

func (t *applyTask) run() {
	w := &t.group.worker
	t.wasUsable = w.isUsable()
	t.err = t.group.applyEntries(t.entries, t.batches)
	t.needsCheckpoint = t.err == nil && w.machine.NeedsCheckpoint()
}

// finish requires Host.mutex.
func (t *applyTask) finish() {
	switch g := t.group; {
	case !t.wasUsable, t.installCount != g.installCount:
	case t.err != nil:
		g.repair(t.err, true)
	default:
		g.touch().FinishApply()
		g.checkpoint.request(t.needsCheckpoint)
	}
}

// applyEntries applies committed entries and finishes their batches. After an
// error the state machine is broken.
func (g *group) applyEntries(entries []consensus.Entry, batches []*batch) (err error) {
	if !g.worker.isUsable() {
		err = fmt.Errorf("the state machine of %s is unusable", g.id)
	}
	var buffer []byte
	for i, entry := range entries {
		var b *batch
		if batches != nil {
			b = batches[i]
		}
		appliedCount := 0
		if err == nil && !entry.IsMembership && entry.Size > 0 {
			if entry.Data == nil {
				buffer, err = g.host.log.ReadEntry(entry, buffer)
				entry.Data = buffer
			}
			if err == nil {
				appliedCount, err = g.applyCommands(entry, b)
			}
		}
		if b != nil && err != nil {
			g.finishBatch(b, appliedCount, g.newOutcomeUnknownError(err))
		} else if b != nil {
			g.finishBatch(b, appliedCount, nil)
		}
	}
	g.worker.isBroken = err != nil
	return err
}

func (g *group) applyCommands(entry consensus.Entry, b *batch) (appliedCount int, err error) {
	for d := wire.NewDecoder(entry.Data); len(d.Rest()) > 0; appliedCount++ {
		command := d.Blob()
		if d.Err() != nil {
			return appliedCount, fmt.Errorf("log entry %d: %w", entry.Index, d.Err())
		}
		result := g.worker.machine.Apply(entry.Index, command)
		if b != nil {
			b.callbacks[appliedCount](result, nil)
		}
	}
	return appliedCount, nil
}
