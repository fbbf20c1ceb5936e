package replica

import "panedb/internal/replica/consensus"

// A node whose inbound network is congested receives few writes, so it has few appends to time, and
// cannot notice. Its peers can: a node whose frames reach one running peer late, and most others in
// time, tells that peer, which is then degraded.

// congestionMethod has no payload.
const congestionMethod = "raft.congested"

// deliveryState times this node's frames to a peer, in ticks.
type deliveryState struct {
	// overdueTicks is how long the delivery to the running peer has been overdue.
	overdueTicks int
	// recentTicks counts down from the last overdue delivery. It bridges the intervals between two.
	recentTicks int
}

// tickCongestion returns the peers to tell.
func (n *network) tickCongestion(isOverdue func(*peer) bool) (congested []*peer) {
	runningCount, promptCount := 0, 0
	for _, p := range n.peers {
		state, isRunning := &p.delivery, p.isTimed()
		if isRunning && isOverdue(p) {
			state.overdueTicks, state.recentTicks = state.overdueTicks+1, appendTimeoutTicks
		} else {
			state.overdueTicks, state.recentTicks = 0, max(state.recentTicks-1, 0)
		}
		if !isRunning {
			continue
		}
		if runningCount++; state.recentTicks == 0 {
			promptCount++
		}
		if state.overdueTicks > 0 && state.overdueTicks%consensus.DegradedDelay == 0 {
			congested = append(congested, p)
		}
	}
	if 2*promptCount < runningCount {
		return nil // The cause may as well be here.
	}
	return congested
}

func (n *network) reportCongestion() {
	transport := n.host.config.Transport
	for _, p := range n.tickCongestion(func(p *peer) bool { return transport.IsDeliveryOverdue(n.getAddress(p)) }) {
		transport.Send(n.getAddress(p), congestionMethod, nil)
	}
}

// takeCongestionDelay returns the delay that the reports since the last call stand for. It is the
// least that degrades the node, so that the node can still succeed a stalled leader.
func (n *network) takeCongestionDelay() uint64 {
	if n.isCongested.Swap(false) {
		return consensus.DegradedDelay
	}
	return 0
}
