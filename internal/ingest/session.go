package ingest

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// stepTimeout is how long the shares of one message wait for each other, so that a stalled partition delays no other.
const stepTimeout = 100 * time.Millisecond

// session is the leader's side of a delivery. The leader answers a message before all commands are applied if it
// lacks keys, or after stepTimeout. The next message brings the keys, and its response also has the replies to the
// earlier shares. A write with new series thus waits for one commit instead of two. The zero value is empty.
type session struct {
	proposals []*proposal // the newest first
}

func (s *session) addProposal(added *proposal) { s.proposals = slices.Insert(s.proposals, 0, added) }

// wait returns when the last message, of the given kind, must be answered.
func (s *session) wait(ctx context.Context, kind messageKind) {
	last := s.proposals[0]
	if kind == messageLegacyLast {
		s.waitUntilComplete(ctx, nil)
		return
	} else if last.needsKeys {
		return
	}
	timer := time.NewTimer(stepTimeout - time.Since(last.startedAt))
	defer timer.Stop()
	// A message without shares holds no memory, and is answered only with news. Otherwise the deliveries
	// of an overloaded cluster would spend its CPU on polls (journal/wide-clusters.md).
	for !s.waitUntilComplete(ctx, timer.C) && len(last.shares) == 0 && ctx.Err() == nil && !s.hasCompletions() {
		timer.Reset(stepTimeout)
	}
}

// waitUntilComplete reports whether all commands have completed before ctx ends or timeout expires.
func (s *session) waitUntilComplete(ctx context.Context, timeout <-chan time.Time) bool {
	return !slices.ContainsFunc(s.proposals, func(started *proposal) bool { return !started.completions.waitUntilComplete(ctx.Done(), timeout) })
}

// hasCompletions reports whether a command has completed since the last collectReplies.
func (s *session) hasCompletions() bool {
	return slices.ContainsFunc(s.proposals, func(started *proposal) bool { return started.completions.hasCompletions() })
}

// collectReplies updates the replies of the shares, and reports whether any is in flight.
// If isLast is set, it fails those instead. After a result of false the session is empty.
func (s *session) collectReplies(isLast bool) (isInFlight bool) {
	for _, started := range s.proposals {
		isInFlight = started.collectReplies(isLast) || isInFlight
	}
	if !isInFlight {
		for _, finished := range s.proposals {
			finished.completions.release()
		}
		s.proposals = nil
	}
	return isInFlight
}

// sessionTable holds the sessions between two of their messages. The zero value is empty.
type sessionTable struct {
	mutex    sync.Mutex
	byTicket map[uint64]idleSession
}

type idleSession struct {
	session *peerSession
	expiry  *time.Timer
}

// add keeps a session for timeout, and returns its ticket, which is not 0. Tickets are
// random, so that one from before a restart matches nothing.
func (t *sessionTable) add(added *peerSession, timeout time.Duration) uint64 {
	ticket := rand.Uint64() | 1
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byTicket == nil {
		t.byTicket = map[uint64]idleSession{}
	}
	t.byTicket[ticket] = idleSession{added, time.AfterFunc(timeout, func() {
		if abandoned := t.take(ticket); abandoned != nil {
			abandoned.collectReplies(true)
		}
	})}
	return ticket
}

// take removes and returns the session of a ticket, or nil.
func (t *sessionTable) take(ticket uint64) *peerSession {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken, found := t.byTicket[ticket]
	if found {
		taken.expiry.Stop()
		delete(t.byTicket, ticket)
	}
	return taken.session
}
