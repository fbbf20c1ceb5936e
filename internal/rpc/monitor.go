package rpc

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"panedb/internal/syncutil"
)

// IdleTimeout is the default time for which an unused connection stays open.
const IdleTimeout = 10 * time.Minute

// Timeouts count ticks, so that a pause of this process is not taken for a peer's silence.
const (
	tickInterval = 500 * time.Millisecond
	// A connection whose frames stay unacknowledged is pinged after pingTicks, and its route is
	// checked from stallTicks on.
	pingTicks  = 2
	stallTicks = 3
	// timingTicks is the interval of the pings of a timed lane that is in use and not slow.
	timingTicks = 4
)

var errIdle = errors.New("the connection was idle")

// monitorState is the history of one connection, as of the last tick.
type monitorState struct {
	sentCount, ackedCount   uint32
	idleTicks, stalledTicks int
	// The frames up to timedCount have been waiting for their acknowledgement for timedTicks.
	timedCount uint32
	timedTicks int
	// ackedCountAtCheck is the count when the last check of the route began.
	ackedCountAtCheck uint32
	segments          segmentCounter
}

func (t *Transport) runMonitor() {
	for syncutil.Sleep(t.ctx, tickInterval) {
		t.tickConnections()
	}
}

// tickConnections closes idle connections, and measures the others.
func (t *Transport) tickConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tickCount++
	t.overdueAddresses, t.slowAddresses = map[string]bool{}, map[string]bool{}
	segments := map[string]segmentCounts{}
	for key, c := range t.connections {
		if c.queue.sentCount.Load() != c.ackedCount {
			added, sum := c.segments.takeCounts(), segments[key.address]
			segments[key.address] = segmentCounts{sent: sum.sent + added.sent, lost: sum.lost + added.lost}
		}
		if c.tickTimers(); c.timedTicks >= stallTicks {
			t.overdueAddresses[key.address] = true
		}
		isTimed := t.lanes[key.lane].IsTimed && c.relay == ""
		if isTimed && c.slowPongs.Load() >= slowPongCount {
			t.slowAddresses[key.address] = true
		}
		idleTimeout := cmp.Or(t.lanes[key.lane].IdleTimeout, IdleTimeout)
		switch {
		case c.isDialed && time.Duration(c.idleTicks)*tickInterval >= idleTimeout:
			delete(t.connections, key)
			c.cancel(errIdle)
		case c.stalledTicks >= stallTicks, t.isDialOverdue(c):
			t.handleStall(c)
		case t.lanes[key.lane].IsShared && t.isLinkFaulty(key.address):
			c.sendPing(t.chooseFaultNotice(key.address))
		case c.stalledTicks == pingTicks, isTimed && (c.slowPongs.Load() > 0 || c.idleTicks == 0 && t.tickCount%timingTicks == 0):
			c.sendPing("")
		}
	}
	t.drainingConnections = slices.DeleteFunc(t.drainingConnections, func(c *connection) bool {
		if c.hasCalls() {
			return false
		}
		c.cancel(errRouteChanged)
		return true
	})
	t.tickLinks(segments)
	t.tickRoutes()
}

// pingAllConnections finds the other links that a cut affects, unless it did so recently. Otherwise
// each step of a request could wait for the stall of another idle connection. It requires t.mutex.
func (t *Transport) pingAllConnections() {
	if t.tickCount >= t.nextPingAllTick {
		t.nextPingAllTick = t.tickCount + maxCheckTicks
		for _, c := range t.connections {
			c.sendPing("")
		}
	}
}

// sendPing does nothing while a ping is unanswered.
func (c *connection) sendPing(name string) {
	if c.pingedAt.CompareAndSwap(nil, new(time.Now())) {
		c.queue.pushControl(frame{kind: kindPing, name: name})
	}
}

func (c *connection) recordPong() {
	if pingedAt := c.pingedAt.Swap(nil); pingedAt != nil && time.Since(*pingedAt) > slowRoundTrip {
		c.slowPongs.Add(1)
	} else {
		c.slowPongs.Store(0)
	}
}

func (c *connection) tickTimers() {
	c.idleTicks++
	if c.isUsed.Swap(false) || c.hasCalls() {
		c.idleTicks = 0
	}
	ackedCount := c.queue.ackedCount.Load()
	c.stalledTicks++
	if ackedCount != c.ackedCount || ackedCount == c.sentCount {
		c.stalledTicks = 0
	}
	c.sentCount, c.ackedCount = c.queue.sentCount.Load(), ackedCount
	if c.timedTicks++; int32(ackedCount-c.timedCount) >= 0 {
		c.timedCount, c.timedTicks = c.sentCount, 0
	}
}

// IsDeliveryOverdue reports whether a frame of any lane has been on its way to a peer for longer
// than a ping needs to be sent and answered. Unlike a stall, this includes a long queue that advances.
func (t *Transport) IsDeliveryOverdue(address string) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.overdueAddresses[address]
}
