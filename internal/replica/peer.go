package replica

import (
	"slices"

	"panedb/internal/replica/consensus"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

const (
	// windowBytes bounds the payload bytes on their way to one peer, over all
	// groups. Raft's own limit is per group; together the groups would fill the
	// queues of a slow link with seconds of data, behind which heartbeats wait.
	windowBytes = 4 << 20
	// A receiver acknowledges in its next frame, and at once after ackBytes.
	ackBytes = windowBytes / 8
	// appendTimeoutTicks is how long appends wait for a peer that acknowledges nothing.
	appendTimeoutTicks = 50
	// silenceTicks is how long a running peer may send no frame.
	silenceTicks = 6
	// reminderTicks is the interval at which a missing acknowledgement is requested.
	reminderTicks = 5
)

// peer is the state of the traffic with another node. Host.mutex guards it.
type peer struct {
	node topology.NodeID
	// address is the one from which the peer last wrote, or "".
	address           string
	appends, controls wire.Encoder
	isLinkImpaired    bool
	isDirty           bool

	// Offsets count the payload bytes of appends since the sender's start. An
	// acknowledgement echoes the last offset received, so it covers lost frames.
	sentOffset, ackedOffset      uint64
	receivedOffset, echoedOffset uint64
	stalledTicks                 int
	// timedOffset has been waiting for its acknowledgement for timedTicks.
	timedOffset uint64
	timedTicks  int
	// silentTicks and idleTicks count the ticks since the last received frame, and the last sent payload.
	silentTicks, idleTicks int
	delivery               deliveryState

	// appendQueues holds, by group, the appends that wait for the window or for a read
	// from the log. Raft's limit on each group's bytes in flight bounds it.
	appendQueues map[GroupID][]consensus.Message
	// turns lists the groups in appendQueues, which take turns.
	turns []GroupID
	// isDraining is set while a goroutine sends from appendQueues.
	isDraining bool
}

func (p *peer) isWindowOpen() bool { return p.sentOffset-p.ackedOffset < windowBytes }

// isTimed reports whether a delay of the frames to the peer is evidence of congestion: the peer
// runs, and the delay has no other known cause.
func (p *peer) isTimed() bool { return p.silentTicks <= silenceTicks && !p.isLinkImpaired }

func (p *peer) hasQueuedAppends() bool { return p.isDraining || len(p.turns) > 0 }

// pushAppend adds an append and drops those that it supersedes. Without that,
// a leader that probes a follower would queue its entries once per heartbeat.
func (p *peer) pushAppend(id GroupID, message *consensus.Message) {
	queue, hasTurn := p.appendQueues[id]
	if !hasTurn {
		p.turns = append(p.turns, id)
	}
	queue = slices.DeleteFunc(queue, func(queued consensus.Message) bool { return message.Supersedes(&queued) })
	p.appendQueues[id] = append(queue, *message)
}

// popAppend removes the next append, if the window allows it.
func (p *peer) popAppend() (message groupMessage, found bool) {
	if len(p.turns) == 0 || !p.isWindowOpen() {
		return groupMessage{}, false
	}
	id := p.turns[0]
	p.turns = p.turns[1:]
	queue := p.appendQueues[id]
	message, queue[0] = groupMessage{id, queue[0]}, consensus.Message{}
	if len(queue) == 1 {
		delete(p.appendQueues, id)
	} else {
		p.appendQueues[id], p.turns = queue[1:], append(p.turns, id)
	}
	p.sentOffset += message.CountPayloadBytes()
	return message, true
}

// acknowledge ignores an echo that is old or from before this node's start.
func (p *peer) acknowledge(offset uint64) {
	if offset > p.ackedOffset && offset <= p.sentOffset {
		p.ackedOffset, p.stalledTicks = offset, 0
	}
}

// tickDelay times the delivery of appends. It reports whether an acknowledgement is overdue, in
// which case the last frames may be lost.
func (p *peer) tickDelay() (needsReminder bool) {
	p.silentTicks++
	p.idleTicks++
	switch {
	case p.silentTicks > silenceTicks:
		return false
	case p.ackedOffset < p.timedOffset:
		p.timedTicks++
		p.idleTicks = 0
	case p.timedOffset != p.sentOffset:
		p.timedOffset, p.timedTicks, p.idleTicks = p.sentOffset, 0, 0
	default:
		p.timedTicks = 0
	}
	return p.timedTicks > 0 && p.timedTicks%reminderTicks == 0
}

// tick reports whether the window is stalled, in which case its last frames or
// their acknowledgement may be lost.
func (p *peer) tick() (isStalled bool) {
	if p.isWindowOpen() {
		return false
	}
	p.stalledTicks++
	if p.stalledTicks > appendTimeoutTicks {
		clear(p.appendQueues) // Raft resends what is still needed
		p.turns = nil
	}
	return p.stalledTicks > 1
}
