package fanout

import (
	"slices"
	"time"

	"panedb/internal/topology"
)

// A node can answer probes and still evaluate slowly. It can also just hold
// more of the data, and then a second request only wastes work. Elapsed time
// cannot tell the two apart, but the outcome of a hedge can.
const (
	// stragglerFactor, times the slowest reply so far, is added to the hedge delay of a fan-out.
	stragglerFactor = 4
	// When its successful hedges lead by slowAfterHedges, other replicas are
	// preferred to a node for slowDuration.
	slowAfterHedges = 3
	slowDuration    = 30 * time.Second
	// hedgePause is how long a node is not hedged while its hedges do not help.
	hedgePause = 10 * time.Second
)

// The least time before a slow call of a read, and of an advance, is hedged.
const ReadHedgeDelay, AdvanceHedgeDelay = 100 * time.Millisecond, 500 * time.Millisecond

// hedge is the repetition of one attempt on other replicas.
type hedge struct {
	node        topology.NodeID
	isRecurring bool
	// deadline is when the other replicas have taken half of the attempt's time.
	deadline     time.Time
	pendingCount int
	// isLost is set if the attempt itself replied first.
	isLost bool
}

// hedgeRecord holds the outcomes of the hedges of one node's calls.
type hedgeRecord struct {
	// winCount is the lead of successful hedges over the others.
	winCount          int
	wonAt, hedgeAfter time.Time
}

// getHedgeRecord requires p.mutex.
func (p *peers) getHedgeRecord(node topology.NodeID, isRecurring bool) *hedgeRecord {
	if isRecurring {
		return &p.getState(node).recurringHedges
	}
	return &p.getState(node).readHedges
}

// considerHedge hedges an attempt that takes far longer than at least half of its fan-out,
// or that reads the only partition. The hedge of a relay chooses other nodes, and so another relay.
func (f *fanOut[Reply]) considerHedge(source *attempt) {
	elapsed := time.Since(source.startedAt)
	isRetry := func(partition topology.PartitionID) bool { return len(f.pending[partition].tried) > 1 }
	isStraggler := f.replyCount >= len(f.attempts) || len(f.partitions) == 1
	if f.hedgeDelay == 0 || source.hedge != nil || !isStraggler ||
		elapsed < f.hedgeDelay+stragglerFactor*f.slowestReply || slices.ContainsFunc(source.partitions, isRetry) || !f.peers.admitHedge(source.node, f.isRecurring) {
		return
	}
	source.hedge = &hedge{node: source.node, isRecurring: f.isRecurring, deadline: time.Now().Add(elapsed / 2), pendingCount: len(source.partitions)}
	for _, partition := range source.partitions {
		f.pending[partition].hedge, f.pending[partition].needsHedge = source.hedge, true
	}
}

func (f *fanOut[Reply]) recordReply(source *attempt) {
	f.replyCount, f.slowestReply = f.replyCount+1, max(f.slowestReply, time.Since(source.startedAt))
	if source.hedge != nil {
		source.hedge.isLost = true
	}
}

// admitHedge allows one hedge at a time until one has helped. When this node
// itself was paused, all its calls look slow at once.
func (p *peers) admitHedge(node topology.NodeID, isRecurring bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record, now := p.getHedgeRecord(node, isRecurring), time.Now()
	if now.Before(record.hedgeAfter) {
		return false
	}
	if now.Sub(record.wonAt) > 2*slowDuration {
		record.winCount = 0
	}
	if record.winCount == 0 {
		record.hedgeAfter = now.Add(hedgePause)
	}
	return true
}

func (p *peers) isSlow(node topology.NodeID, isRecurring bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.getHedgeRecord(node, isRecurring)
	return record.winCount >= slowAfterHedges && time.Since(record.wonAt) < slowDuration
}

// finishHedgedPartition records the outcome of a hedge with its last partition.
func (p *peers) finishHedgedPartition(finished *hedge) {
	finished.pendingCount--
	if finished.pendingCount > 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record, now := p.getHedgeRecord(finished.node, finished.isRecurring), time.Now()
	if finished.isLost || now.After(finished.deadline) {
		record.winCount = max(record.winCount-1, 0)
		if record.winCount == 0 {
			record.hedgeAfter = now.Add(hedgePause)
		}
		p.metrics.lostHedges.Inc()
	} else {
		record.winCount, record.wonAt, record.hedgeAfter = min(record.winCount+1, slowAfterHedges), now, now
		p.metrics.wonHedges.Inc()
	}
}
