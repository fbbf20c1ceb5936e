package rpc

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// A link is the direct path to a peer, whichever route the connections take. It becomes faulty if
// it loses packets, or if it fails a check after a stall or a failed dial. It is then checked until
// it works again, even if nothing else is sent to the peer. A fault may show in one direction only,
// so the end that finds it tells the other.

const (
	// A tick starts at most maxLinkChecks checks, of which at most maxHealingChecks are of faulty links.
	maxLinkChecks    = 12
	maxHealingChecks = 3
	// lossyCheckTicks is the time from the last loss to the next check of a lossy link.
	lossyCheckTicks = 10
	// A link is slow once slowPongCount consecutive pings of a timed lane have each taken over slowRoundTrip.
	slowRoundTrip = 200 * time.Millisecond
	slowPongCount = 10
	// noticeTicks is how long a ping named faultNotice counts.
	noticeTicks = 3
)

// link is the measured state of a link. Transport.mutex guards it.
type link struct {
	isFaulty bool
	loss     lossScore
	// suspectedTick, unless 0, is the first tick with a stall or a failed dial that no check has resolved.
	suspectedTick uint64
	hasDialFailed bool
	isChecking    bool
	nextCheckTick uint64
	noticeEndTick uint64
	// isLossyAtPeer is set until noticeEndTick if the last notice was a lossNotice. Loss in the peer's direction
	// does not show in this node's counts: it takes only acknowledgements, so every retransmission is a duplicate.
	isLossyAtPeer bool
}

// losesPackets reports whether either end has measured loss.
func (l link) losesPackets() bool { return l.loss.isLossy || l.isLossyAtPeer }

// recordCheck applies the result of a check. isStalled tells whether a connection to the peer is still stalled.
func (l *link) recordCheck(result checkResult, isStalled bool, tick uint64) {
	l.isChecking, l.nextCheckTick = false, tick+minCheckTicks
	switch {
	case result == checkPassedWithoutLoss:
		l.isFaulty, l.loss = l.isLossyAtPeer, lossScore{}
	case l.loss.isLossy:
		l.nextCheckTick = tick + lossyCheckTicks
	case result == checkPassed:
		l.isFaulty = l.isLossyAtPeer
	case !isStalled && !l.hasDialFailed: // Only handshakes are slow.
	case tick < l.suspectedTick+minCheckTicks:
		return // A peer that restarts refuses connections for a moment.
	default:
		l.isFaulty = true
	}
	l.suspectedTick, l.hasDialFailed = 0, false
}

// ListFaultyPeers returns the sorted addresses of the members to which the direct link fails or loses packets.
func (t *Transport) ListFaultyPeers() (addresses []string) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for address, l := range t.links {
		if l.isFaulty {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// CanDial reports whether a new direct connection to a peer works.
func (t *Transport) CanDial(ctx context.Context, address string) bool {
	return t.checkPath(ctx, address, "", relayedCheckTimeout, false) != checkFailed
}

// IsLinkImpaired reports whether the direct link to a peer is slow, or faulty as measured by either end.
func (t *Transport) IsLinkImpaired(address string) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.slowAddresses[address] || t.isLinkFaulty(address) || t.links[address] != nil && t.tickCount < t.links[address].noticeEndTick
}

// isLinkFaulty requires t.mutex.
func (t *Transport) isLinkFaulty(address string) bool {
	return t.links[address] != nil && t.links[address].isFaulty
}

// chooseFaultNotice returns the name of the pings on a faulty link. Only this node's own counts give a lossNotice,
// so two ends cannot keep each other from healing. It requires t.mutex.
func (t *Transport) chooseFaultNotice(address string) string {
	if t.links[address].loss.isLossy && t.directory != nil && t.directory.AllowsLossNotices() {
		return lossNotice
	}
	return faultNotice
}

// recordFaultNotice records that the peer has found the link faulty. name is that of its ping.
func (t *Transport) recordFaultNotice(address, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	l := t.getLink(address)
	l.noticeEndTick, l.isLossyAtPeer = t.tickCount+noticeTicks, name == lossNotice
}

// copyLink returns the present state of a link.
func (t *Transport) copyLink(address string) link {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return *cmp.Or(t.links[address], &link{})
}

// getLink requires t.mutex.
func (t *Transport) getLink(address string) *link {
	if t.links[address] == nil {
		t.links[address] = &link{}
	}
	return t.links[address]
}

// suspectLink has a link checked. It requires t.mutex.
func (t *Transport) suspectLink(address string) *link {
	l := t.getLink(address)
	l.suspectedTick = cmp.Or(l.suspectedTick, t.tickCount, 1)
	return l
}

// reportFailedLink records that a direct dial has failed, or is overdue.
func (t *Transport) reportFailedLink(address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.suspectLink(address).hasDialFailed = true
}

// isDialOverdue reports whether a connection still waits for a direct dial, of which one has just failed. It requires t.mutex.
func (t *Transport) isDialOverdue(c *connection) bool {
	l := t.links[c.key.address]
	return l != nil && l.hasDialFailed && c.isDialed && c.relay == "" && c.ackedCount == 0 && c.stalledTicks > 0
}

// handleStall has the link and the route of a stalled connection checked. If TCP delivers, the peer is
// usually short of CPU, and handshakes would prolong that. Only a proxy can hide a cut so. Such stalls
// therefore get few checks. It requires t.mutex.
func (t *Transport) handleStall(c *connection) {
	address := c.key.address
	if c.segments.isRetransmitting() {
		t.getLink(address).isFaulty = true
	}
	if l := t.links[address]; l != nil && (l.isFaulty || l.suspectedTick != 0) || t.stallLimiter.Allow() {
		t.suspectLink(address)
		t.startRouteCheck(address)
	}
}

// tickLinks records the segments of the last tick, by peer, and starts the due checks. It requires t.mutex.
func (t *Transport) tickLinks(segments map[string]segmentCounts) {
	for address, counts := range segments {
		if counts.lost > 0 || t.links[address] != nil {
			l := t.getLink(address)
			if l.loss.recordSegments(counts); l.loss.isLossy && counts.lost > 0 && l.loss.excess >= lossyExcess {
				l.nextCheckTick = t.tickCount + lossyCheckTicks
			}
		}
	}
	var suspected, faulty []string
	for address, l := range t.links {
		l.isLossyAtPeer = l.isLossyAtPeer && t.tickCount < l.noticeEndTick
		l.isFaulty = l.isFaulty || l.losesPackets()
		if (l.isLossyAtPeer || l.loss.isLossy && segments[address].lost > 0) && t.routes[address].relay == "" {
			t.startRouteCheck(address)
		}
		switch {
		case l.isChecking || t.tickCount < l.nextCheckTick:
		case l.isFaulty:
			faulty = append(faulty, address)
		case l.suspectedTick != 0:
			suspected = append(suspected, address)
		case l.loss == lossScore{} && t.tickCount >= l.noticeEndTick:
			delete(t.links, address)
		}
	}
	slices.SortFunc(faulty, func(a, b string) int { return cmp.Compare(t.links[a].nextCheckTick, t.links[b].nextCheckTick) })
	due := slices.Concat(suspected, faulty[:min(len(faulty), maxHealingChecks)])
	for _, address := range due[:min(len(due), maxLinkChecks)] {
		if t.directory != nil && t.directory.IsMember(address) {
			t.startLinkCheck(address, t.links[address])
		} else {
			delete(t.links, address)
		}
	}
}

// startLinkCheck requires t.mutex.
func (t *Transport) startLinkCheck(address string, l *link) {
	timeout, measuresLoss := minDirectCheckTimeout, l.loss.isLossy
	if l.isFaulty {
		timeout = relayedCheckTimeout
	}
	l.isChecking = true
	t.goroutines.Go(func() {
		result := t.checkPath(t.ctx, address, "", timeout, measuresLoss)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		isStalled := slices.ContainsFunc(t.listConnections(address), func(c *connection) bool { return c.stalledTicks >= stallTicks })
		wasFaulty := l.isFaulty
		if l.recordCheck(result, isStalled, t.tickCount); !l.isFaulty && (wasFaulty || t.routes[address].path != (path{})) {
			t.setRoute(address, path{}, true)
		}
	})
}
