package fanout

import (
	"context"
	"errors"
	"sync"
	"time"

	"panedb/internal/budget"
	"panedb/internal/rpc"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// probeMethod has its own lane, so that no large reply delays a probe.
	probeMethod = "probe.ping"
	// probeInterval is how long a call runs before, and between, probes in a small cluster.
	probeInterval    = 100 * time.Millisecond
	maxProbeInterval = time.Second
	probeTimeout     = 400 * time.Millisecond
	// coldProbeTimeout replaces probeTimeout in a cluster that uses relays, for a
	// peer that has not replied within coldPeerAge. Such a network may take
	// seconds to set up a path, and hedging would only add more cold paths.
	coldProbeTimeout = 3 * time.Second
	coldPeerAge      = rpc.IdleTimeout
	// ownerTimeout is how long an owner may fail its probes before the next one computes its tiles.
	ownerTimeout = 4 * time.Second
)

// peers calls other nodes and tracks which of them respond.
//
// The duration of a read says little about its server: a rebuild takes from
// microseconds to minutes, and hedging by elapsed time would double the load
// exactly when the cluster is slow. So a call that has not returned is judged
// by probes of its node, which all calls to that node share, and by
// comparison with the rest of its fan-out (see hedge.go).
type peers struct {
	view      topology.View
	transport *rpc.Transport
	tasks     *syncutil.TaskGroup
	metrics   *metrics
	tree      treeShape

	mutex  sync.Mutex
	states map[topology.NodeID]*peerState
	// laggedAt has the last time at which a replica could not read an epoch.
	laggedAt map[replicaKey]time.Time
}

type peerState struct {
	// isSuspect is set from a failed probe or call until a successful probe.
	isSuspect           bool
	probedAt, repliedAt time.Time
	// availableAt is the last reply while the coordinator called the node alive. A node
	// that cannot dial others still answers probes, but no read.
	availableAt time.Time
	// probeDone is not nil while a probe runs.
	probeDone chan struct{}
	// Recurring work has its own record, since moving it discards its caches.
	readHedges, recurringHedges hedgeRecord
}

func newPeers(view topology.View, transport *rpc.Transport, tasks *syncutil.TaskGroup, metrics *metrics) *peers {
	transport.ConfigureLane("probe", rpc.Lane{IsShared: true})
	transport.Handle(probeMethod, func(context.Context, []byte) ([]byte, error) { return nil, nil })
	return &peers{view: view, transport: transport, tasks: tasks, metrics: metrics, tree: defaultTreeShape, states: map[topology.NodeID]*peerState{}}
}

func (p *peers) isLocal(node topology.NodeID) bool { return node == p.view.LocalNode() }

func (p *peers) countNodes() int {
	if cluster := p.view.Map(); cluster != nil {
		return len(cluster.Nodes)
	}
	return 0
}

func (p *peers) usesRelays() bool { return p.countNodes() > p.tree.maxBranches }

// getProbeInterval grows with the cluster, as the number of a node's concurrent callers does.
func (p *peers) getProbeInterval() time.Duration {
	return min(probeInterval*time.Duration(max(1, 2*p.countNodes()/p.tree.maxBranches)), maxProbeInterval)
}

// getState requires p.mutex.
func (p *peers) getState(node topology.NodeID) *peerState {
	state := p.states[node]
	if state == nil {
		state = &peerState{}
		p.states[node] = state
	}
	return state
}

// isAlive reports the coordinator's opinion of a node.
func (p *peers) isAlive(node topology.NodeID) bool {
	cluster := p.view.Map()
	return p.isLocal(node) || cluster != nil && cluster.Nodes[node].Alive
}

// isResponsive reports whether a node is alive and not suspect. It probes a
// suspect node in the background.
func (p *peers) isResponsive(node topology.NodeID) bool {
	if !p.isAlive(node) {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.getState(node)
	if state.isSuspect {
		p.startProbe(node, state)
	}
	return !state.isSuspect
}

// isAvailable is isResponsive, but tolerates a short pause of the node.
func (p *peers) isAvailable(node topology.NodeID) bool {
	if p.isResponsive(node) {
		return true
	}
	if !p.isAlive(node) && p.transport.IsLinkImpaired(p.getAddress(node)) {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.getState(node).availableAt) < ownerTimeout
}

// startProbe requires p.mutex. It does nothing if a probe runs, or if a probe or another reply is recent.
func (p *peers) startProbe(node topology.NodeID, state *peerState) {
	interval := p.getProbeInterval()
	if state.probeDone != nil || time.Since(state.probedAt) < interval || (!state.isSuspect && time.Since(state.repliedAt) < interval) {
		return
	}
	done, timeout := make(chan struct{}), probeTimeout
	if time.Since(state.repliedAt) > coldPeerAge && p.usesRelays() {
		timeout = coldProbeTimeout
	}
	isStarted := p.tasks.Start(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_, err := p.call(ctx, node, probeMethod, nil, nil)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		state.isSuspect, state.probedAt, state.probeDone = err != nil, time.Now(), nil
		close(done)
	})
	if isStarted {
		state.probeDone = done
	}
}

// probe reports whether a node answered a running or recent probe.
func (p *peers) probe(node topology.NodeID) bool {
	p.mutex.Lock()
	state := p.getState(node)
	p.startProbe(node, state)
	done := state.probeDone
	p.mutex.Unlock()
	if done != nil {
		<-done
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !state.isSuspect
}

// watch probes a node until ctx ends, and reports each outcome. A node that is not alive may answer
// probes on an established connection, but no call that needs a new one.
func (p *peers) watch(ctx context.Context, node topology.NodeID, report func(isResponsive bool)) {
	interval := p.getProbeInterval()
	timer := time.AfterFunc(interval, func() {
		// Thousands of reads can wait for a scan, so a long call checks less often.
		for start, isRunning := time.Now(), ctx.Err() == nil; isRunning; isRunning = syncutil.Sleep(ctx, min(max(interval, time.Since(start)/8), maxProbeInterval)) {
			report(p.isLocal(node) || p.isAlive(node) && p.probe(node))
		}
	})
	context.AfterFunc(ctx, func() { timer.Stop() })
}

// getAddress returns "" for a node that is not a member.
func (p *peers) getAddress(node topology.NodeID) string {
	if cluster := p.view.Map(); cluster != nil {
		return cluster.Nodes[node].PeerAddress
	}
	return ""
}

// call runs a method on a node. memory is that of rpc.Transport.CallWithin.
func (p *peers) call(ctx context.Context, node topology.NodeID, method string, request []byte, memory *budget.Reservation) ([]byte, error) {
	address := p.getAddress(node)
	if address == "" {
		return nil, rpc.ErrUnreachable.Errorf("node %d is not a member of the cluster", node)
	}
	reply, err := p.transport.CallWithin(ctx, address, method, request, memory)
	isAlive := p.isAlive(node)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if state := p.getState(node); err == nil {
		state.repliedAt = time.Now()
		if isAlive {
			state.availableAt = state.repliedAt
		}
	} else if errors.Is(err, rpc.ErrUnreachable) && ctx.Err() == nil {
		state.isSuspect, state.repliedAt, state.availableAt = true, time.Time{}, time.Time{}
	}
	return reply, err
}
