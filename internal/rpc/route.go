package rpc

import (
	"errors"
	"slices"
	"time"
)

const (
	// A route is checked again after minCheckTicks, doubling up to maxCheckTicks while it keeps failing.
	minCheckTicks = 2
	maxCheckTicks = 32
	// These limit the checks after stalls that TCP does not confirm.
	stallCheckInterval = 4 * time.Second
	maxStallCheckBurst = 4
	// These bound the handshakes of a node that has lost many peers. A check that finds the first relay
	// of a link without loss does not count, so a cut between two zones is relayed quickly.
	maxChecksPerSecond = 1
	maxCheckBurst      = 8
)

var errRouteChanged = errors.New("the route to the peer has changed")

// Directory is a Transport's knowledge of the cluster. Its methods must not block.
type Directory interface {
	// IsMember reports whether a node has this peer address. Only members are relayed to.
	IsMember(address string) bool
	// ChooseRelay returns the peer address of a random third node, or "" if there is none.
	ChooseRelay(target string) string
	// AllowsLossNotices reports whether every member knows the ping named lossNotice.
	AllowsLossNotices() bool
}

// route is the path to a peer that has recently failed. Transport.mutex guards it.
type route struct {
	path
	// isChecking is set during a check, which began at startedTick.
	isChecking  bool
	startedTick uint64
	// hasFailed is set if a dial has failed since the last check.
	hasFailed bool
	// The next check can start at checkedTick plus delayTicks.
	checkedTick, delayTicks uint64
}

// SetDirectory enables relays, for this node's connections and for those of its peers.
func (t *Transport) SetDirectory(directory Directory) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.directory = directory
}

func (t *Transport) reportDialFailure(c *connection, cause error) {
	address := c.key.address
	if errors.Is(cause, ErrOtherArchitecture) || errors.Is(cause, errOtherCluster) {
		t.logLimiter.Do(func() { t.logger.Error("Refused a peer", "peer", address, "err", cause) })
		return
	}
	if c.relay == "" {
		t.reportFailedLink(address)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r, found := t.routes[address]; found {
		r.hasFailed = true // The next check may be due only at a tick.
		t.routes[address] = r
	}
	t.startRouteCheck(address)
}

// tickRoutes replaces the indirect routes that have failed, and forgets old direct ones. It requires t.mutex.
func (t *Transport) tickRoutes() {
	for address, r := range t.routes {
		isIndirect := r.path != (path{}) && t.links[address] != nil
		if isIndirect && r.hasFailed {
			t.startRouteCheck(address)
		} else if !isIndirect && !r.isChecking && t.tickCount > r.checkedTick+2*maxCheckTicks {
			delete(t.routes, address)
		}
	}
}

// startRouteCheck looks for a path that works, in the background, unless it did so recently. It requires t.mutex.
func (t *Transport) startRouteCheck(address string) {
	r, directory := t.routes[address], t.directory
	if directory == nil || r.isChecking || t.tickCount < r.checkedTick+r.delayTicks || t.ctx.Err() != nil || !t.checkLimiter.Allow() {
		return
	}
	r.isChecking, r.startedTick = true, t.tickCount
	t.routes[address] = r
	connections := t.listConnections(address)
	for _, c := range connections {
		c.ackedCountAtCheck = c.queue.ackedCount.Load()
	}
	isCut := slices.ContainsFunc(connections, func(c *connection) bool { return c.segments.isRetransmitting() })
	// Established connections can work while new ones do not, so the stalled ones decide.
	connections = slices.DeleteFunc(connections, func(c *connection) bool { return !c.isDialed || c.stalledTicks < pingTicks })
	hasRecovered := func() bool {
		return slices.ContainsFunc(connections, func(c *connection) bool { return c.queue.ackedCount.Load() != c.ackedCountAtCheck })
	}
	t.goroutines.Go(func() {
		chosen, isReachable := t.choosePath(address, directory, r.path, isCut, hasRecovered)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.routes[address].path == r.path { // Otherwise the link has healed meanwhile.
			t.setRoute(address, chosen, isReachable)
		}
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

// setRoute also ends the connections that should not continue on their path. It requires t.mutex.
func (t *Transport) setRoute(address string, chosen path, isReachable bool) {
	previous, next := t.routes[address], route{path: chosen, checkedTick: t.tickCount, delayTicks: minCheckTicks}
	isDirect := isReachable && chosen == path{}
	if !isDirect && previous.startedTick <= previous.checkedTick+2*previous.delayTicks+stallTicks {
		next.delayTicks = min(max(2*previous.delayTicks, minCheckTicks), maxCheckTicks)
	}
	hasChanged := chosen != previous.path
	if chosen != (path{}) {
		t.getLink(address).isFaulty = true
	}
	t.routes[address] = next
	isHealed := hasChanged && isDirect
	switch {
	case !hasChanged || t.ctx.Err() != nil:
	case isHealed:
		t.logger.Info("The direct link to a peer works again", "peer", address)
	case chosen.isReversed:
		t.logger.Warn("A peer cannot be dialed; using the connections that it has dialed", "peer", address)
	case isReachable:
		t.logger.Warn("The direct link to a peer has failed; using a relay", "peer", address, "relay", chosen.relay)
		if previous.relay == "" && !t.links[address].loss.isLossy {
			t.checkLimiter.AllowN(time.Now(), -1) // returns the token
			t.pingAllConnections()
		}
	}
	for _, c := range t.listConnections(address) {
		// A shared lane has only small frames, so its stall is no congestion.
		isBroken := isReachable && c.stalledTicks > stallTicks && t.lanes[c.key.lane].IsShared
		if chosen.isReversed {
			isBroken = c.isDialed && c.stalledTicks > 0
		}
		usesFaultyLink := c.isDialed && c.relay == ""
		isWorking := !usesFaultyLink && c.stalledTicks == 0 && c.queue.ackedCount.Load() != c.ackedCountAtCheck
		switch {
		case isHealed && c.isDialed:
			delete(t.connections, c.key)
			t.drainingConnections = append(t.drainingConnections, c)
		case isBroken, chosen.relay != "" && chosen.relay != c.relay && (c.isDialed || hasChanged) && !isWorking:
			delete(t.connections, c.key)
			c.cancel(errRouteChanged)
		}
	}
}
