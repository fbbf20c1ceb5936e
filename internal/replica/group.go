package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"sync/atomic"

	"panedb/internal/replica/consensus"
)

var errLogDamaged = errors.New("the write-ahead log is corrupt and no other replica can restore it; " +
	"restore its files and restart, or run `panedb node remove --force` without a node to continue without the lost entries")

// group connects the protocol of one Raft group to the disk, the network and
// its state machine. It exists from the first time the group is mentioned, with
// or without a local replica.
type group struct {
	host      *Host
	id        GroupID
	logger    *slog.Logger
	directory groupDirectory
	worker    worker
	queue     commandQueue

	// verifiedFiles holds the files that have passed Config.VerifyFile. It belongs to the scrubber.
	verifiedFiles map[fileContents]bool

	// stagedFiles holds the verified files of an interrupted snapshot. It belongs to the receiver that has set incoming.
	stagedFiles map[string]fileContents

	// status is nil if there is no replica.
	status                    atomic.Pointer[Status]
	commitIndex, appliedIndex atomic.Uint64
	corruption                atomic.Pointer[error]

	// Host.mutex guards the remaining fields.
	protocol  *consensus.Group
	isTouched bool
	// installCount tells completions for the current state machine from older ones.
	installCount   uint64
	proposals      []*batch // appended, in log order, but not yet handed to the worker
	lastLeadTick   uint64
	isQueueBlocked bool // by consensus.ErrBusy
	readers        []*reader
	checkpoint     checkpointState
	transfers      map[consensus.SnapshotRequest]context.CancelFunc
	incoming       *incomingSnapshot
	// failure is why the state machine is unusable, until the next install or a successful retry.
	failure        error
	pinnedSegment  uint32
	needsNewStatus bool
	// isOverloaded is the last result of Throttled.IsOverloaded. It has held for overloadedTicks.
	isOverloaded    bool
	overloadedTicks uint64
}

func newGroup(h *Host, id GroupID) *group {
	g := &group{host: h, id: id, logger: h.config.Logger.With("group", id.String())}
	g.directory.path = filepath.Join(h.config.Directory, groupsDirectoryName, strconv.Itoa(int(id)))
	g.stagedFiles = map[string]fileContents{}
	g.worker.wake = make(chan struct{}, 1)
	g.transfers = map[consensus.SnapshotRequest]context.CancelFunc{}
	return g
}

// touch returns the protocol and has Host.update execute its effects.
func (g *group) touch() *consensus.Group {
	if !g.isTouched {
		g.isTouched = true
		g.host.touchedGroups = append(g.host.touchedGroups, g)
	}
	return g.protocol
}

func (g *group) executeEffects() {
	h, effects := g.host, &g.host.effects
	g.protocol.TakeEffects(effects)
	for i := range effects.Messages {
		h.network.send(g.id, &effects.Messages[i])
	}
	for _, record := range effects.Records {
		h.writer.enqueue(g.id, record)
	}
	for _, entries := range effects.Applies {
		g.scheduleApply(entries)
	}
	if effects.Install != nil {
		g.scheduleInstall(*effects.Install)
	}
	for _, request := range effects.Snapshots {
		g.startTransfer(request)
	}
	commit, applied := g.protocol.GetIndexes()
	g.commitIndex.Store(commit)
	g.appliedIndex.Store(applied)
	if effects.StatusChanged || g.needsNewStatus {
		g.publishStatus()
	}
	g.releaseReaders(effects.Reads, applied)
	g.startCheckpoint()
}

func (g *group) tick() {
	if cause := g.corruption.Swap(nil); cause != nil {
		g.repair(*cause, false)
	}
	g.protocol.SetReplicaCount(g.host.config.GetReplicaCount(g.id))
	g.protocol.SetLegacyPeers(g.host.network.legacyPeers)
	g.protocol.SetImpairedPeers(g.host.network.impairedPeers)
	g.protocol.SetDelay(g.host.storage.delay)
	g.touch().Tick()
	status := g.status.Load()
	if status != nil && status.Leader == 0 {
		g.needsNewStatus = true // WaitingFor changes with time
	}
	g.tickProposals(status != nil && status.IsLeader)
	for request, cancel := range g.transfers {
		if !g.protocol.IsSnapshotUseful(request) {
			cancel()
		}
	}
}

func (g *group) publishStatus() {
	g.needsNewStatus = false
	current := g.protocol.GetStatus()
	err := cmp.Or(g.failure, g.host.getStorageError())
	if err == nil && current.IsDamaged {
		err = errLogDamaged
	}
	var status *Status
	if current.HasReplica || g.failure != nil {
		status = newStatus(g.id, current, err)
	}
	previous := g.status.Load()
	if reflect.DeepEqual(previous, status) {
		return
	}
	g.status.Store(status)
	g.logChange(cmp.Or(previous, &Status{}), status)
	if status == nil {
		g.failReaders(g.host.newNoReplicaError(g.id))
	}
	g.host.config.OnChange(g.id)
}

func (g *group) logChange(previous, status *Status) {
	if status == nil {
		// An invited replica also has no status while it installs its first snapshot.
		if slices.Contains(slices.Concat(previous.Voters, previous.Learners), g.host.config.Node) {
			g.logger.Info("The replica was removed from its group")
		}
		return
	}
	if status.IsLeader && !previous.IsLeader {
		g.host.metrics.elections.Inc()
		g.logger.Debug("Became the leader", "term", status.Term)
	}
	if status.IsLeader && status.MembershipVersion != previous.MembershipVersion {
		g.logger.Info("The membership changed", "voters", status.Voters, "learners", status.Learners)
	}
}

func (g *group) updateEligibility() {
	g.touch().SetEligible(!g.host.isStopping && g.host.getStorageError() == nil && g.failure == nil)
	g.needsNewStatus = true
}

// repair replaces a faulty state machine with a peer's. If there is no peer, a
// state machine that isUnusable stays failed, and any other keeps running.
func (g *group) repair(cause error, isUnusable bool) {
	g.host.metrics.corruptions.Inc()
	restartSegment := g.touch().GetRetention().RestartSegment
	if g.protocol.Repair() {
		// If the fault is transient and no peer has a copy, a restart must find the log whole.
		g.pinnedSegment = cmp.Or(g.pinnedSegment, restartSegment)
		g.logger.Error("The replica is corrupt; it waits for a copy from a peer", "err", cause)
	} else {
		g.logger.Error("The replica is corrupt and has no peer to repair it from", "err", cause)
		if !isUnusable {
			return
		}
	}
	g.setFailure(ErrStorageFailed.Errorf("the replica of %s on node %d is corrupt: %w", g.id, g.host.config.Node, cause))
}

// handleOpenError repairs a state machine that is damaged, and opens any other again.
func (g *group) handleOpenError(cause error) {
	if !isTransient(cause) {
		g.repair(cause, true)
		return
	}
	g.logger.Error("The replica cannot be opened; retrying", "err", cause)
	g.setFailure(ErrStorageFailed.Errorf("node %d cannot open its replica of %s: %w", g.host.config.Node, g.id, cause))
	g.scheduleReopen()
}

func (g *group) setFailure(failure error) {
	g.failure = failure
	g.failProposals(g.failure)
	g.failReaders(g.failure)
	g.updateEligibility()
}

// stop fails everything that waits for the group.
func (g *group) stop() {
	err := newClosedError(g.host.config.Node)
	g.failBatches(g.queue.close(), err)
	g.failProposals(err)
	g.failReaders(err)
}

// newNotLeaderError explains why the replica takes no proposal.
func (g *group) newNotLeaderError() error {
	status := g.status.Load()
	switch {
	case status == nil:
		return g.host.newNoReplicaError(g.id)
	case status.Recovering:
		return ErrNotLeader.Errorf("%w", newRecoveringError(status))
	case status.Leader == 0 && len(status.WaitingFor) > 0:
		return ErrNotLeader.Errorf("%s has no leader and waits for nodes %v", g.id, status.WaitingFor)
	case status.Leader == 0:
		return ErrNotLeader.Errorf("%s has no leader", g.id)
	}
	return ErrNotLeader.Errorf("the leader of %s is node %d", g.id, status.Leader)
}

func newRecoveringError(status *Status) error {
	return ErrRecovering.Errorf("the replica of %s has restarted and waits for nodes %v; "+
		"if they are lost for good, `panedb node remove --force` continues without them and may lose acknowledged writes", status.Group, status.WaitingFor)
}
