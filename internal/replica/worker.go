package replica

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/disk"
	"panedb/internal/replica/consensus"
	"panedb/internal/retry"
	"panedb/internal/sliceutil"
	"panedb/internal/syncutil"
	"panedb/internal/wire"
)

// retryInterval is the pause before a failed disk operation is repeated.
const retryInterval = 250 * time.Millisecond

var diskRetryPolicy = retry.Policy{MinDelay: retryInterval}

// worker runs a group's applies and installs in order, and its checkpoint freezes
// between them. Its queue is bounded by Raft's limit on the bytes being applied.
type worker struct {
	wake  chan struct{}
	mutex sync.Mutex
	tasks []func()
	// checkpointTask overtakes tasks, since an apply may wait for it.
	checkpointTask atomic.Pointer[func()]

	// The remaining fields belong to the worker's goroutine.
	machine StateMachine
	// commands and results are reused for each entry.
	commands [][]byte
	results  []any
	// isBroken is set once the machine has missed an entry.
	isBroken bool
	// checkpointWriter counts the background half of a checkpoint.
	checkpointWriter sync.WaitGroup
}

func (w *worker) schedule(task func()) {
	w.mutex.Lock()
	w.tasks = append(w.tasks, task)
	w.mutex.Unlock()
	syncutil.Signal(w.wake)
}

func (w *worker) scheduleCheckpoint(task func()) {
	w.checkpointTask.Store(&task)
	syncutil.Signal(w.wake)
}

func (w *worker) runCheckpointTask() {
	if task := w.checkpointTask.Swap(nil); task != nil {
		(*task)()
	}
}

func (g *group) runWorker() {
	w := &g.worker
	var tasks []func()
	for isOpen := true; isOpen; {
		select {
		case <-g.host.ctx.Done():
			isOpen = false // the remaining tasks answer their proposers
		case <-w.wake:
		}
		w.mutex.Lock()
		tasks, w.tasks = w.tasks, tasks[:0]
		w.mutex.Unlock()
		w.runCheckpointTask()
		for _, task := range tasks {
			task()
			w.runCheckpointTask()
		}
		clear(tasks)
	}
}

func (g *group) openMachine() error {
	current := g.directory.getDescriptor()
	if current.Position.Index == 0 {
		return nil
	}
	path := g.directory.getStatePath(current.generation)
	if err := disk.CreateDirectory(path); err != nil {
		return err
	}
	if err := g.directory.verifySizes(&current); err != nil {
		return err
	}
	machine, err := g.host.config.Factory(g.id, path, current.manifest)
	if err == nil {
		g.worker.machine, g.worker.isBroken = machine, false
	}
	return err
}

// scheduleReopen retries openMachine until it succeeds or an install replaces the state machine.
// The applies wait behind it.
func (g *group) scheduleReopen() {
	h, installCount := g.host, g.installCount
	g.worker.schedule(func() {
		for isRetrying := true; isRetrying && syncutil.Sleep(h.ctx, checkpointRetryTicks*h.config.TickInterval); {
			err := g.openMachine()
			h.update(func() {
				isRetrying = installCount == g.installCount && isTransient(err)
				switch {
				case installCount != g.installCount || isRetrying:
				case err != nil:
					g.repair(err, true)
				default:
					g.logger.Info("The replica is open")
					g.failure, g.pinnedSegment = nil, 0
					g.updateEligibility()
				}
			})
		}
	})
}

func (g *group) closeMachine() error {
	g.worker.checkpointWriter.Wait()
	machine := g.worker.machine
	if machine == nil {
		return nil
	}
	g.worker.machine = nil
	return machine.Close()
}

func (w *worker) isUsable() bool { return w.machine != nil && !w.isBroken }

func (w *worker) isOverloaded(isFarBehind bool) bool {
	machine, isThrottled := w.machine.(Throttled)
	return isThrottled && w.isUsable() && (machine.IsOverloaded() || isFarBehind && machine.IsTooLargeToCatchUp())
}

// waitWhileOverloaded holds back an apply, and runs the checkpoints that end the overload. The
// entries wait in the log. It returns early if the host closes or an install is due.
func (g *group) waitWhileOverloaded(installCount uint64, isFarBehind bool) {
	h, w := g.host, &g.worker
	if !w.isOverloaded(isFarBehind) {
		return
	}
	defer syncutil.Signal(w.wake) // The loop may consume the signal of a new task.
	for isCurrent := true; isCurrent && h.ctx.Err() == nil && w.isOverloaded(isFarBehind); {
		h.update(func() {
			if isCurrent = installCount == g.installCount; isCurrent {
				g.isOverloaded = true
				g.checkpoint.request(true)
				g.touch()
			}
		})
		select {
		case <-w.wake:
		case <-time.After(h.config.TickInterval):
		}
		w.runCheckpointTask()
	}
}

func hasCommands(entry consensus.Entry) bool { return !entry.IsMembership && entry.Size > 0 }

// hasRemoteCommands reports whether an entry has commands that this process did not propose.
func hasRemoteCommands(entries []consensus.Entry, batches []*batch) bool {
	for i, entry := range entries {
		if hasCommands(entry) && (batches == nil || batches[i] == nil) {
			return true
		}
	}
	return false
}

func (g *group) scheduleApply(entries []consensus.Entry) {
	batches, installCount := g.matchProposals(entries), g.installCount
	isFarBehind := g.protocol.CountUnappliedBytes() > g.host.getGroupBufferBytes()/2
	g.worker.schedule(func() {
		if hasRemoteCommands(entries, batches) {
			g.waitWhileOverloaded(installCount, isFarBehind)
		}
		wasUsable := g.worker.isUsable()
		err := g.applyEntries(entries, batches)
		if !wasUsable {
			return
		}
		needsCheckpoint, isOverloaded := err == nil && g.worker.machine.NeedsCheckpoint(), g.worker.isOverloaded(false)
		g.host.update(func() {
			switch {
			case installCount != g.installCount:
			case err != nil:
				g.repair(err, true)
			default:
				g.touch().FinishApply()
				g.checkpoint.request(needsCheckpoint)
				g.isOverloaded = isOverloaded
			}
		})
	})
}

// applyEntries applies committed entries and finishes their batches. After an
// error the state machine is broken.
func (g *group) applyEntries(entries []consensus.Entry, batches []*batch) (err error) {
	if g.id != MetadataGroup {
		g.host.applySlots <- struct{}{}
		defer func() { <-g.host.applySlots }()
	}
	if !g.worker.isUsable() {
		err = fmt.Errorf("the state machine of %s is unusable", g.id)
	}
	var buffer []byte
	for i, entry := range entries {
		var b *batch
		if batches != nil {
			b = batches[i]
		}
		if observer, isObserver := g.worker.machine.(LossObserver); isObserver && err == nil && entry.FollowsForcedRecovery {
			observer.ObserveLoss()
		}
		appliedCount := 0
		if err == nil && hasCommands(entry) {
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
	w := &g.worker
	w.commands = w.commands[:0]
	for d := wire.NewDecoder(entry.Data); len(d.Rest()) > 0; {
		w.commands = append(w.commands, d.Blob())
		if d.Err() != nil {
			return 0, fmt.Errorf("log entry %d: %w", entry.Index, d.Err())
		}
	}
	w.results = sliceutil.Resize(w.results, len(w.commands))
	w.machine.Apply(entry.Index, w.commands, w.results)
	for i := 0; b != nil && i < len(w.results); i++ {
		b.callbacks[i](w.results[i], nil)
	}
	clear(w.commands)
	clear(w.results)
	return len(w.commands), nil
}

func (g *group) scheduleInstall(install consensus.Install) {
	g.installCount++
	g.checkpoint.err, g.isOverloaded = nil, false
	g.failProposals(fmt.Errorf("the log of node %d was replaced", g.host.config.Node))
	next, incoming := descriptor{}, g.incoming
	if install.Reason == consensus.InstallSnapshot {
		next = incoming.descriptor
	}
	next.Checkpoint = install.Checkpoint
	g.worker.schedule(func() {
		err := g.replaceMachine(install.Reason, next)
		g.host.update(func() {
			g.touch().FinishInstall()
			if install.Reason == consensus.InstallRepair {
				return
			}
			g.failure, g.pinnedSegment = nil, 0
			g.corruption.Store(nil)
			g.updateEligibility()
			if err != nil {
				g.handleOpenError(err)
			}
		})
		if install.Reason == consensus.InstallSnapshot {
			incoming.installed <- err
		}
	})
}

// replaceMachine executes an install. The group cannot go on without it, so a
// failed write is repeated until it succeeds.
func (g *group) replaceMachine(reason consensus.InstallReason, next descriptor) error {
	if err := g.closeMachine(); err != nil {
		g.logger.Warn("Closing the state machine failed", "err", err)
	}
	if reason == consensus.InstallRepair {
		return nil
	}
	var logOnce sync.Once
	err := diskRetryPolicy.Run(g.host.ctx, func() error {
		err := g.directory.commitGeneration(next, reason == consensus.InstallSnapshot)
		if err != nil {
			logOnce.Do(func() { g.logger.Error("Writing the replica's files failed; retrying", "err", err) })
		}
		return err
	})
	if err != nil {
		return err
	}
	return g.openMachine()
}
