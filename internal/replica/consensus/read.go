package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// readRetryTicks is how long an unanswered ReadIndex request waits for a resend.
const readRetryTicks = 2

// readState batches linearizable reads. One request is in flight at a time,
// and it covers all tickets issued before it.
type readState struct {
	// nonce keeps an answer to a request from before a restart from matching.
	nonce                                   uint64
	lastTicket, sentTicket, confirmedTicket uint64
	unansweredTicks                         int
	// The replica has caught up once it has applied the result of its first read.
	catchUpTicket, catchUpIndex uint64
}

// RequestRead starts a linearizable read and returns its ticket. The request is
// repeated until an element of Effects.Reads covers the ticket.
func (g *Group) RequestRead() uint64 {
	g.reads.lastTicket++
	return g.reads.lastTicket
}

// hasCommittedInTerm reports whether this leader's commit index is current.
// Raft skips that check if there is only one voter.
func (g *Group) hasCommittedInTerm() bool {
	return g.isLeader() && g.state.positionAt(g.state.commit).Term == g.state.term
}

func (g *Group) sendRead() {
	reads := &g.reads
	isDue := reads.lastTicket > reads.sentTicket && reads.sentTicket == reads.confirmedTicket
	if !isDue || g.leader == 0 || g.node.HasReady() || g.isLeader() && !g.hasCommittedInTerm() {
		return
	}
	reads.sentTicket = reads.lastTicket
	context := binary.LittleEndian.AppendUint64(make([]byte, 0, 16), reads.nonce)
	g.node.ReadIndex(binary.LittleEndian.AppendUint64(context, reads.lastTicket))
}

func (g *Group) tickReads() {
	reads := &g.reads
	if reads.confirmedTicket == reads.lastTicket {
		return
	}
	reads.unansweredTicks++
	if reads.unansweredTicks >= readRetryTicks {
		reads.sentTicket, reads.unansweredTicks = reads.confirmedTicket, 0
	}
}

func (g *Group) finishRead(read raft.ReadState) {
	reads := &g.reads
	if len(read.RequestCtx) != 16 || binary.LittleEndian.Uint64(read.RequestCtx) != reads.nonce {
		return
	}
	ticket := binary.LittleEndian.Uint64(read.RequestCtx[8:])
	if ticket <= reads.confirmedTicket {
		return
	}
	reads.confirmedTicket, reads.sentTicket, reads.unansweredTicks = ticket, max(ticket, reads.sentTicket), 0
	g.effects.Reads = append(g.effects.Reads, Read{Ticket: ticket, Index: read.Index})
	if reads.catchUpIndex == 0 && ticket >= reads.catchUpTicket {
		reads.catchUpIndex = read.Index
		g.effects.StatusChanged = true
	}
}

func (g *Group) isCaughtUp() bool {
	return g.reads.catchUpIndex != 0 && g.applied >= g.reads.catchUpIndex
}
