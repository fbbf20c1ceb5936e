package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"panedb/internal/replica/consensus"
	"panedb/internal/rpc"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The messages that one update produces for a peer travel in two frames: one
// with the appends of partitions, and one with everything else. The two have
// separate connections, so heartbeats, ReadIndex and metadata never queue behind
// samples.
//
//	frame  | version byte | cluster ID | sender's node | sender's address |
//	       | (group | message)... | sent offset u64 | acknowledged offset u64 |
//
// The sent offset is 0 in a control frame. See peer for the offsets.
const (
	frameVersion      = 2
	frameTrailerBytes = 16
	appendMethod      = "raftlog.frame"
	controlMethod     = "raft.frame"
)

// network batches outgoing messages. Host.mutex guards it.
type network struct {
	host       *Host
	header     []byte
	peers      map[topology.NodeID]*peer
	dirtyPeers []*peer
	// impairedPeers and legacyPeers are passed to each group at each tick.
	impairedPeers []topology.NodeID
	legacyPeers   []topology.NodeID
	// isCongested is set by a message of congestionMethod, without the mutex.
	isCongested atomic.Bool
}

func (h *Host) startNetwork() {
	h.config.Transport.ConfigureLane("raft", rpc.Lane{IsShared: true, IsTimed: true})
	var header wire.Encoder
	header.Byte(frameVersion)
	header.Text(h.config.ClusterID)
	header.Uvarint(uint64(h.config.Node))
	header.Text(h.config.Transport.Address())
	h.network = network{host: h, header: header.Bytes, peers: map[topology.NodeID]*peer{}}
}

func (h *Host) registerHandlers() {
	h.config.Transport.HandleMessage(appendMethod, h.receiveFrame)
	h.config.Transport.HandleMessage(controlMethod, h.receiveFrame)
	h.config.Transport.HandleMessage(congestionMethod, func([]byte) { h.network.isCongested.Store(true) })
	h.config.Transport.Handle(installMethod, h.handleInstallSnapshot)
	h.config.Transport.Handle(chunkMethod, h.handleChunkRequest)
}

func (n *network) getPeer(node topology.NodeID) *peer {
	if n.peers[node] == nil {
		n.peers[node] = &peer{node: node, backlog: map[GroupID][]consensus.Message{}}
	}
	return n.peers[node]
}

func (n *network) getAddress(p *peer) string {
	if p.address != "" {
		return p.address
	}
	return n.host.config.ResolveAddress(p.node)
}

func (n *network) markDirty(p *peer) {
	if !p.isDirty {
		p.isDirty = true
		n.dirtyPeers = append(n.dirtyPeers, p)
	}
}

// openFrame makes sure that a frame is sent, even if it gets no message.
func (n *network) openFrame(frame *wire.Encoder) {
	if len(frame.Bytes) == 0 {
		frame.Bytes = append(frame.Bytes, n.header...)
	}
}

func (n *network) appendMessage(frame *wire.Encoder, id GroupID, message *consensus.Message) {
	n.openFrame(frame)
	frame.Uvarint(uint64(id))
	message.Encode(frame)
}

func (n *network) send(id GroupID, message *consensus.Message) {
	p := n.getPeer(message.To.Node())
	n.markDirty(p)
	switch {
	case !message.IsAppend() || id == MetadataGroup && !message.NeedsLoad():
		n.appendMessage(&p.controls, id, message)
	case message.NeedsLoad() || p.hasBacklog() || !p.isWindowOpen():
		p.pushBacklog(id, message)
	default:
		p.sentOffset += message.CountPayloadBytes()
		n.appendMessage(&p.appends, id, message)
	}
}

// sendFrame completes, sends and resets a frame, unless it is empty.
func (n *network) sendFrame(address, method string, frame *wire.Encoder, sentOffset, receivedOffset uint64) {
	if len(frame.Bytes) == 0 {
		return
	}
	frame.Uint64(sentOffset)
	frame.Uint64(receivedOffset)
	if address != "" {
		n.host.config.Transport.Send(address, method, frame.Bytes)
	}
	frame.Bytes = frame.Bytes[:0]
	if cap(frame.Bytes) > 2*windowBytes {
		frame.Bytes = nil
	}
}

func (n *network) flush() {
	for _, p := range n.dirtyPeers {
		address := n.getAddress(p)
		if len(p.controls.Bytes) > 0 {
			p.echoedOffset = p.receivedOffset
		}
		n.sendFrame(address, controlMethod, &p.controls, 0, p.receivedOffset)
		n.sendFrame(address, appendMethod, &p.appends, p.sentOffset, p.receivedOffset)
		p.isDirty = false
		if len(p.turns) > 0 && !p.isDraining && p.isWindowOpen() {
			p.isDraining = true
			n.host.goroutines.Go(func() { n.drainBacklog(p) })
		}
	}
	n.dirtyPeers = n.dirtyPeers[:0]
}

func (n *network) tick() {
	n.impairedPeers, n.legacyPeers = nil, n.host.config.ListLegacyPeers()
	for _, p := range n.peers {
		if p.isLinkImpaired = n.host.config.Transport.IsLinkImpaired(n.getAddress(p)); p.isLinkImpaired {
			n.impairedPeers = append(n.impairedPeers, p.node)
		}
		if isStalled, needsReminder := p.tick(), p.tickDelay(); (isStalled || needsReminder) && !p.isDraining {
			n.openFrame(&p.appends) // an empty frame asks for a new acknowledgement
			n.markDirty(p)
		}
	}
	n.reportCongestion()
}

// measureDelay returns the ticks for which appends have been on their way to most of the running
// peers that get any, and to at least two. With a single delayed peer, the cause may as well be there.
func (n *network) measureDelay() uint64 {
	delays := make([]int, 0, 16)
	for _, p := range n.peers {
		if p.isTimed() && p.idleTicks < slowHoldTicks && p.sentOffset > 0 {
			delays = append(delays, p.timedTicks)
		}
	}
	if len(delays) < 2 {
		return 0
	}
	slices.Sort(delays)
	return uint64(delays[(len(delays)-1)/2])
}

// drainBacklog sends waiting appends while the window is open. It reads and
// encodes them outside the mutex.
func (n *network) drainBacklog(p *peer) {
	var frame wire.Encoder
	for {
		var message groupMessage
		var address string
		var sentOffset uint64
		found := false
		n.host.update(func() {
			message, found = p.popBacklog()
			p.isDraining, address, sentOffset = found, n.getAddress(p), p.sentOffset
		})
		if !found {
			return
		}
		n.openFrame(&frame)
		if n.host.loadEntries(message.group, message.Load) {
			n.appendMessage(&frame, message.group, &message.Message)
		}
		n.sendFrame(address, appendMethod, &frame, sentOffset, 0)
	}
}

type groupMessage struct {
	group GroupID
	consensus.Message
}

type messageFrame struct {
	clusterID               []byte
	sender                  topology.NodeID
	address                 []byte
	messages                []groupMessage
	sentOffset, ackedOffset uint64
}

// messageListPool holds the memory of messageFrame.messages.
var messageListPool = sync.Pool{New: func() any { return new([]groupMessage) }}

// decodeMessageFrame reuses the memory of messages.
func decodeMessageFrame(payload []byte, messages []groupMessage) (messageFrame, error) {
	d := wire.NewDecoder(payload)
	d.Version("Raft frame", frameVersion)
	frame := messageFrame{clusterID: d.Blob(), sender: topology.NodeID(d.Uvarint()), address: d.Blob(), messages: messages[:0]}
	for d.Err() == nil && len(d.Rest()) > frameTrailerBytes {
		frame.messages = append(frame.messages, groupMessage{GroupID(d.Uvarint()), consensus.DecodeMessage(d)})
	}
	frame.sentOffset, frame.ackedOffset = d.Uint64(), d.Uint64()
	return frame, d.Finish()
}

func (h *Host) receiveFrame(payload []byte) {
	messages := messageListPool.Get().(*[]groupMessage)
	frame, err := decodeMessageFrame(payload, *messages)
	*messages = frame.messages
	defer messageListPool.Put(messages)
	defer clear(frame.messages)
	if err != nil {
		h.config.Logger.Error("Dropping a malformed Raft frame", "sender", frame.sender, "err", err)
		return
	}
	if string(frame.clusterID) != h.config.ClusterID {
		return
	}
	h.update(func() {
		if h.network.isFromCopy(&frame) {
			return
		}
		h.network.updatePeer(&frame)
		for i := range frame.messages {
			if message := &frame.messages[i]; h.admitMessage(message) {
				h.getOrCreateGroup(message.group).touch().Step(&message.Message)
			}
		}
	})
}

// isFromCopy reports whether the sender's node is still running at another address. Two processes with one
// node ID would vote twice, and each would be told to commit entries that only the other has.
func (n *network) isFromCopy(frame *messageFrame) bool {
	p := n.getPeer(frame.sender)
	return p.address != string(frame.address) && p.address != "" && p.silentTicks <= silenceTicks
}

func (n *network) updatePeer(frame *messageFrame) {
	p := n.getPeer(frame.sender)
	if p.address != string(frame.address) {
		p.address = string(frame.address)
	}
	p.silentTicks = 0
	p.acknowledge(frame.ackedOffset)
	if len(p.turns) > 0 {
		n.markDirty(p)
	}
	if frame.sentOffset == 0 {
		return
	}
	p.receivedOffset = frame.sentOffset
	if p.receivedOffset-p.echoedOffset >= ackBytes || len(frame.messages) == 0 {
		n.openFrame(&p.controls)
		n.markDirty(p)
	}
}

// admitMessage drops messages for a previous node at this address, and entries
// that the log has no room for.
func (h *Host) admitMessage(message *groupMessage) bool {
	if message.To.Node() != h.config.Node {
		return false
	}
	if !message.IsAppend() {
		return true
	}
	// A replica under repair may be what holds the log. It must reject an append
	// to be sent a snapshot.
	g := h.getGroup(message.group)
	return h.getStorageError() == nil && (!h.isLogFull.Load() || message.group == MetadataGroup || g != nil && g.failure != nil)
}
