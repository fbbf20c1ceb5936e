package rpc

import (
	"errors"
	"slices"
)

const (
	// A route is checked again after minCheckTicks, doubling up to maxCheckTicks while the peer
	// cannot be reached at all, or only indirectly.
	minCheckTicks = 2
	maxCheckTicks = 8
	// maxChecksPerSecond bounds the handshakes of a node that has lost many peers.
	maxChecksPerSecond = 5
)

var errRouteChanged = errors.New("the route to the peer has changed")

// Directory is a Transport's knowledge of the cluster. Its methods must not block.
type Directory interface {
	// IsMember reports whether a node has this peer address. Only members are relayed to.
	IsMember(address string) bool
	// ChooseRelay returns the peer address of a random third node, or "" if there is none.
	ChooseRelay(target string) string
}

// route is the path to a peer that has recently failed. Transport.mutex guards it.
type route struct {
	path
	isChecking bool
	// hasFailed is set if a dial has failed since the last check.
	hasFailed bool
	// The next check can start at checkedTick plus delayTicks.
	checkedTick, delayTicks uint64
	// healingTicks replaces delayTicks for a check of the direct path while the present one works.
	healingTicks uint64
}

// SetDirectory enables relays, for this node's connections and for those of its peers.
func (t *Transport) SetDirectory(directory Directory) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.directory = directory
}

// ListRelayedPeers returns the addresses that this node reaches only through a relay or in reverse.
func (t *Transport) ListRelayedPeers() (addresses []string) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for address, r := range t.routes {
		if r.path != (path{}) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// IsReversed reports whether this node reaches a peer only on the connections that the peer has dialed.
func (t *Transport) IsReversed(address string) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.routes[address].isReversed
}

func (t *Transport) reportDialFailure(address string, cause error) {
	if errors.Is(cause, ErrOtherArchitecture) || errors.Is(cause, errOtherCluster) {
		t.logLimiter.Do(func() { t.logger.Error("Refused a peer", "peer", address, "err", cause) })
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r, found := t.routes[address]; found {
		r.hasFailed = true // The next check may be due only at a tick.
		t.routes[address] = r
	}
	t.startRouteCheck(address, true)
}

// tickRoutes tries the direct path of indirect routes, and forgets old direct ones. It requires t.mutex.
func (t *Transport) tickRoutes() {
	for address, r := range t.routes {
		if r.path != (path{}) && t.directory.IsMember(address) {
			t.startRouteCheck(address, r.hasFailed)
		} else if !r.isChecking && t.tickCount > r.checkedTick+2*maxCheckTicks {
			delete(t.routes, address)
		}
	}
}

// startRouteCheck chooses the path to a peer again, in the background, unless it did so recently.
// hasFailed is set if the present path does not work. It requires t.mutex.
func (t *Transport) startRouteCheck(address string, hasFailed bool) {
	r, directory := t.routes[address], t.directory
	isDue := !r.isChecking && t.tickCount >= r.checkedTick+r.delayTicks && (hasFailed || t.tickCount >= r.checkedTick+r.healingTicks)
	if directory == nil || !isDue || t.ctx.Err() != nil || !t.checkLimiter.Allow() {
		return
	}
	r.isChecking = true
	t.routes[address] = r
	connections := t.listConnections(address)
	for _, c := range connections {
		c.ackedCountAtCheck = c.queue.ackedCount.Load()
	}
	hasRecovered := func() bool {
		return slices.ContainsFunc(connections, func(c *connection) bool { return c.isDialed && c.queue.ackedCount.Load() != c.ackedCountAtCheck })
	}
	t.goroutines.Go(func() {
		chosen, isReachable := t.choosePath(address, directory, r.path, hasFailed, hasRecovered)
		t.finishRouteCheck(address, chosen, isReachable)
	})
}

// listConnections requires t.mutex.
func (t *Transport) listConnections(address string) (connections []*connection) {
	for key, c := range t.connections {
		if key.address == address {
			connections = append(connections, c)
		}
	}
	return connections
}

func (t *Transport) finishRouteCheck(address string, chosen path, isReachable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, next := t.routes[address], route{path: chosen, checkedTick: t.tickCount, delayTicks: minCheckTicks}
	if !isReachable {
		next.delayTicks = min(max(2*previous.delayTicks, minCheckTicks), maxCheckTicks)
	}
	hasChanged := chosen != previous.path
	if !hasChanged {
		next.healingTicks = min(max(2*previous.healingTicks, minCheckTicks), maxCheckTicks)
	}
	t.routes[address] = next
	isHealed := hasChanged && isReachable && chosen == path{}
	switch {
	case !hasChanged || t.ctx.Err() != nil:
	case isHealed:
		t.logger.Info("The direct link to a peer works again", "peer", address)
	case chosen.isReversed:
		t.logger.Warn("A peer cannot be dialed; using the connections that it has dialed", "peer", address)
	case isReachable:
		t.logger.Warn("The direct link to a peer has failed; using a relay", "peer", address, "relay", chosen.relay)
	}
	for _, c := range t.listConnections(address) {
		// A shared lane has only small frames, so its stall is no congestion.
		isBroken := isReachable && c.stalledTicks > stallTicks && t.lanes[c.key.lane].IsShared
		if chosen.isReversed {
			isBroken = c.isDialed && c.stalledTicks > 0
		}
		isWorking := c.stalledTicks == 0 && c.queue.ackedCount.Load() != c.ackedCountAtCheck
		switch {
		case isHealed && c.isDialed:
			delete(t.connections, c.key)
			t.drainingConnections = append(t.drainingConnections, c)
		case isBroken || (chosen.relay != previous.relay && !isHealed && !chosen.isReversed && !isWorking):
			delete(t.connections, c.key)
			c.cancel(errRouteChanged)
		}
	}
}
