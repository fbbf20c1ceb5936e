package rpc

import (
	"context"
	"errors"
	"slices"
	"time"
)

const (
	relayedCheckTimeout   = 2 * time.Second
	minDirectCheckTimeout = time.Second
	// A route is checked again after minCheckTicks, doubling up to maxCheckTicks while the peer
	// cannot be reached at all.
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
	relay      string // "" for the direct path
	isChecking bool
	// The next check can start at checkedTick plus delayTicks.
	checkedTick, delayTicks uint64
}

// SetDirectory enables relays, for this node's connections and for those of its peers.
func (t *Transport) SetDirectory(directory Directory) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.directory = directory
}

// ListRelayedPeers returns the addresses that this node reaches only through a relay.
func (t *Transport) ListRelayedPeers() (addresses []string) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for address, r := range t.routes {
		if r.relay != "" {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (t *Transport) reportDialFailure(address string, cause error) {
	if errors.Is(cause, ErrOtherArchitecture) || errors.Is(cause, errOtherCluster) {
		t.logLimiter.Do(func() { t.logger.Error("Refused a peer", "peer", address, "err", cause) })
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startRouteCheck(address, true)
}

// tickRoutes tries the direct path of relayed routes, and forgets old direct ones. It requires t.mutex.
func (t *Transport) tickRoutes() {
	for address, r := range t.routes {
		if r.relay != "" && t.directory.IsMember(address) {
			t.startRouteCheck(address, false)
		} else if !r.isChecking && t.tickCount > r.checkedTick+2*maxCheckTicks {
			delete(t.routes, address)
		}
	}
}

// startRouteCheck chooses the path to a peer again, in the background, unless it did so recently.
// hasFailed is set if the present path does not work. It requires t.mutex.
func (t *Transport) startRouteCheck(address string, hasFailed bool) {
	r, directory := t.routes[address], t.directory
	isDue := !r.isChecking && t.tickCount >= r.checkedTick+r.delayTicks
	if directory == nil || !isDue || t.ctx.Err() != nil || !t.checkLimiter.Allow() {
		return
	}
	r.isChecking = true
	t.routes[address] = r
	connections := t.listConnections(address)
	for _, c := range connections {
		c.ackedCountAtCheck = c.queue.ackedCount.Load()
	}
	t.goroutines.Go(func() {
		relay, startedAt := r.relay, time.Now()
		if hasFailed {
			relay = directory.ChooseRelay(address)
			if relay == "" || !t.canReach(address, relay, relayedCheckTimeout) {
				t.finishRouteCheck(address, "", false)
				return
			}
		}
		// The direct path is tried last, so a peer that has just started or resumed is not relayed.
		hasRecovered := func(c *connection) bool { return c.isDialed && c.queue.ackedCount.Load() != c.ackedCountAtCheck }
		if t.canReach(address, "", max(minDirectCheckTimeout, 2*time.Since(startedAt))) || (r.relay == "" && slices.ContainsFunc(connections, hasRecovered)) {
			relay = ""
		}
		t.finishRouteCheck(address, relay, true)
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

// canReach reports whether a handshake, which needs both directions, completes over a path.
func (t *Transport) canReach(address, relay string, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.ctx, timeout)
	defer cancel()
	stream, err := t.dialPeer(ctx, address, relay)
	if err == nil {
		closeSocket(stream)
	}
	return err == nil
}

func (t *Transport) finishRouteCheck(address, relay string, isReachable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, next := t.routes[address], route{relay: relay, checkedTick: t.tickCount, delayTicks: minCheckTicks}
	if !isReachable {
		next.delayTicks = min(max(2*previous.delayTicks, minCheckTicks), maxCheckTicks)
	}
	t.routes[address] = next
	isHealed := isReachable && relay == "" && previous.relay != ""
	if isHealed {
		t.logger.Info("The direct link to a peer works again", "peer", address)
	} else if relay != "" && relay != previous.relay && t.ctx.Err() == nil {
		t.logger.Warn("The direct link to a peer has failed; using a relay", "peer", address, "relay", relay)
	}
	for _, c := range t.listConnections(address) {
		// A shared lane has only small frames, so its stall is no congestion.
		isBroken := isReachable && c.stalledTicks > stallTicks && t.lanes[c.key.lane].IsShared
		switch {
		case isHealed && c.isDialed:
			delete(t.connections, c.key)
			t.drainingConnections = append(t.drainingConnections, c)
		case isBroken || (relay != previous.relay && !isHealed):
			delete(t.connections, c.key)
			c.cancel(errRouteChanged)
		}
	}
}
