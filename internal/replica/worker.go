package replica

import (
	"fmt"
	"sync"
	"time"

	"panedb/internal/disk"
	"panedb/internal/replica/consensus"
	"panedb/internal/syncutil"
)

// retryInterval is the pause before a failed disk operation is repeated.
const retryInterval = 250 * time.Millisecond

// worker runs a group's applies, checkpoint freezes and installs in order, on
// whichever goroutine has claimed it. Its queue is bounded by Raft's limit on the
// bytes being applied.
type worker struct {
	mutex     sync.Mutex
	isClaimed bool
	tasks     []func() // empty unless isClaimed

	// The remaining fields belong to the goroutine that holds the claim.
	machine StateMachine
	// isBroken is set once the machine has missed an entry.
	isBroken bool
	// checkpointWriter counts the background half of a checkpoint.
	checkpointWriter sync.WaitGroup
}

// claim succeeds if the worker is idle. The caller then calls releaseWorker.
func (w *worker) claim() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	wasIdle := !w.isClaimed
	w.isClaimed = true
	return wasIdle
}

// takeTasks empties the queue. If it was empty, it ends the claim.
func (w *worker) takeTasks() []func() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	tasks := w.tasks
	w.tasks, w.isClaimed = nil, len(tasks) > 0
	return tasks
}

// scheduleTask runs task after the group's earlier tasks, even if the host
// closes first, because applies answer their proposers.
func (g *group) scheduleTask(task func()) {
	w := &g.worker
	w.mutex.Lock()
	wasIdle := !w.isClaimed
	w.tasks, w.isClaimed = append(w.tasks, task), true
	w.mutex.Unlock()
	if wasIdle {
		g.releaseWorker()
	}
}

// releaseWorker ends a claim, or passes it to a goroutine that runs the queued tasks.
func (g *group) releaseWorker() {
	if first := g.worker.takeTasks(); len(first) > 0 {
		g.host.goroutines.Go(func() {
			for tasks := first; len(tasks) > 0; tasks = g.worker.takeTasks() {
				for _, task := range tasks {
					task()
				}
			}
		})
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

func (g *group) scheduleInstall(install consensus.Install) {
	g.installCount++
	g.failProposals(fmt.Errorf("the log of node %d was replaced", g.host.config.Node))
	next, incoming := descriptor{}, g.incoming
	if install.Reason == consensus.InstallSnapshot {
		next = incoming.descriptor
	}
	next.Checkpoint = install.Checkpoint
	g.scheduleTask(func() {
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
				g.repair(err, true)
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
	for attempt := 0; ; attempt++ {
		err := g.directory.commitGeneration(next, reason == consensus.InstallSnapshot)
		if err == nil {
			return g.openMachine()
		}
		if attempt == 0 {
			g.logger.Error("Writing the replica's files failed; retrying", "err", err)
		}
		if !syncutil.Sleep(g.host.ctx, retryInterval) {
			return err
		}
	}
}
