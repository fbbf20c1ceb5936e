package replica

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/budget"
	"panedb/internal/replica/consensus"
	"panedb/internal/replica/wal"
	"panedb/internal/topology"
)

// Host runs the Raft groups of one node. Its methods are safe for concurrent use.
//
// There is no Raft goroutine. Whoever has an input (a received frame, a tick, a
// completed write or apply) passes it to update, which steps the groups under
// one mutex and hands their effects on. Nothing under that mutex waits for a
// disk, a peer or a state machine.
type Host struct {
	config  Config
	metrics *metrics
	log     *wal.Log
	memory  *budget.Account
	// isLogCorrupt is set if Open found that durable records are missing.
	isLogCorrupt bool

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// groups is replaced, never modified, so that readers need no lock.
	groups atomic.Pointer[map[GroupID]*group]
	// storageError is set while the write-ahead log cannot be written.
	storageError atomic.Pointer[error]
	isLogFull    atomic.Bool
	isLowOnSpace atomic.Bool
	// storageFault is set while checkpoints fail or the disk is very slow.
	storageFault atomic.Pointer[error]
	applySlots   chan struct{}
	flusher      flusher
	snapshots    snapshotService

	// mutex guards the fields below and the protocol state of every group.
	mutex           sync.Mutex
	isClosed        bool
	isStopping      bool
	tickCount       uint64
	touchedGroups   []*group
	effects         consensus.Effects
	writer          logWriter
	network         network
	checkpointCount int
	storage         storageState
	retention       retentionState
}

// Open restarts the replicas in config.Directory. It opens their state machines
// from the last checkpoints; committed commands are applied in the background.
//
// From then on the host creates a replica when a peer adds this node to a
// group, and deletes it, files included, when the group has removed it.
func Open(config Config) (*Host, error) {
	if config.Node == 0 || config.Directory == "" || config.Transport == nil || config.Factory == nil {
		return nil, errors.New("replica.Config needs Node, Directory, Transport and Factory")
	}
	config.setDefaults()
	h := &Host{config: config, applySlots: make(chan struct{}, runtime.GOMAXPROCS(0))}
	h.groups.Store(&map[GroupID]*group{})
	h.ctx, h.cancel = context.WithCancel(context.Background())
	restored, err := h.restoreGroups()
	if err != nil {
		h.cancel()
		return nil, err
	}
	h.metrics, h.memory = newMetrics(h), config.Budget.NewAccount("replication", budget.ClassWrite)
	h.writer.wake = make(chan struct{}, 1)
	h.flusher.timer = time.NewTimer(0)
	h.startNetwork()
	h.startSnapshotService()
	h.update(func() {
		for _, group := range restored.groups {
			h.startGroup(group)
		}
	})
	h.registerHandlers()
	h.goroutines.Go(h.runWriter)
	h.goroutines.Go(h.runFlusher)
	h.goroutines.Go(h.runTicker)
	h.goroutines.Go(h.runRetention)
	h.goroutines.Go(h.runScrubber)
	return h, nil
}

// startGroup adds a group to the host. The caller holds h.mutex.
func (h *Host) startGroup(restored *restoredGroup) {
	g := restored.group
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	g.protocol = consensus.NewGroup(consensus.Config{
		Node: h.config.Node, Random: random, Logger: g.logger, BufferBytes: h.getGroupBufferBytes(), RequiresSoleVoterConfirmation: h.config.RequiresSoleVoterConfirmation,
	}, restored.state)
	g.protocol.SetReplicaCount(h.config.GetReplicaCount(g.id))
	groups := maps.Clone(*h.groups.Load())
	groups[g.id] = g
	h.groups.Store(&groups)
	h.goroutines.Go(g.runWorker)
	g.updateEligibility()
	if restored.openError != nil {
		// The fault may be transient, so the log is kept for the next start.
		g.pinnedSegment = cmp.Or(restored.firstSegment, restored.state.OldestSegment())
		g.handleOpenError(restored.openError)
	}
}

// getOrCreateGroup returns a group, which need not have a replica. The caller
// holds h.mutex.
func (h *Host) getOrCreateGroup(id GroupID) *group {
	if h.getGroup(id) == nil {
		h.startGroup(&restoredGroup{group: newGroup(h, id), state: consensus.NewState(consensus.Checkpoint{})})
	}
	return h.getGroup(id)
}

func (h *Host) getGroup(id GroupID) *group { return (*h.groups.Load())[id] }

// update runs change under the mutex, then executes the effects of the groups
// that it touched. It reports false, without running change, after Close.
func (h *Host) update(change func()) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return false
	}
	change()
	for i := 0; i < len(h.touchedGroups); i++ {
		h.touchedGroups[i].isTouched = false
		h.touchedGroups[i].executeEffects()
	}
	h.touchedGroups = h.touchedGroups[:0]
	h.network.flush()
	h.writer.flush()
	return true
}

func (h *Host) runTicker() {
	// A ticker drops ticks while the process is stalled, so a pause does not look
	// like the leader's silence.
	ticker := time.NewTicker(h.config.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-ticker.C:
		}
		h.update(func() {
			h.tickCount++
			h.network.tick()
			h.tickStorage()
			for _, g := range *h.groups.Load() {
				if g.id != MetadataGroup || h.tickCount%h.config.GetMetadataTimeoutFactor() == 0 {
					g.tick()
				}
			}
			h.updateMemoryAccount()
		})
	}
}

// Close stops all replicas and closes their state machines. Call
// TransferAllLeadership first to avoid an election timeout on the peers.
func (h *Host) Close() error {
	h.mutex.Lock()
	if h.isClosed {
		h.mutex.Unlock()
		return nil
	}
	h.isClosed = true
	for _, g := range *h.groups.Load() {
		g.stop()
	}
	h.mutex.Unlock()
	h.cancel()
	h.goroutines.Wait()
	err := h.log.Close()
	for _, g := range *h.groups.Load() {
		err = errors.Join(err, g.closeMachine())
	}
	return err
}

func newClosedError(node topology.NodeID) error { return ErrClosed.Errorf("node %d is stopping", node) }
