package ingest

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// A leader that lacks keys for some shares of a message asks for them at once, while
// the other shares commit. The sender's next message brings the keys and a ticket, and
// its response includes the outcome of those others. A write with new series thus waits
// for one commit instead of two.

// continuations holds the outcomes that tickets stand for. The zero value is empty.
type continuations struct {
	mutex    sync.Mutex
	byTicket map[uint64]continuation
}

type continuation struct {
	proposal *proposal
	expiry   *time.Timer
}

// add keeps a proposal for timeout, and returns its ticket, which is not 0. Tickets are
// random, so that one from before a restart matches nothing.
func (c *continuations) add(added *proposal, timeout time.Duration) uint64 {
	ticket := rand.Uint64() | 1
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byTicket == nil {
		c.byTicket = map[uint64]continuation{}
	}
	c.byTicket[ticket] = continuation{added, time.AfterFunc(timeout, func() { c.abandon(ticket) })}
	return ticket
}

// take removes and returns the proposal of a ticket, or nil.
func (c *continuations) take(ticket uint64) *proposal {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken, found := c.byTicket[ticket]
	if found {
		taken.expiry.Stop()
		delete(c.byTicket, ticket)
	}
	return taken.proposal
}

func (c *continuations) abandon(ticket uint64) {
	if abandoned := c.take(ticket); abandoned != nil {
		ended, cancel := context.WithCancel(context.Background())
		cancel()
		abandoned.wait(ended)
	}
}
