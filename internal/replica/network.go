package replica

import (
	"sync/atomic"

	"panedb/internal/replica/consensus"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// All messages that one update produces for a peer travel in two frames at most:
// one with the appends, and one with everything else. The two have separate
// connections, so heartbeats and ReadIndex never queue behind entries.
//
//	frame  | version byte | cluster ID | sender's node | sender's address | (group | message)... |
const (
	frameVersion  = 1
	appendMethod  = "raftlog.frame"
	controlMethod = "raft.frame"

	targetMessageFrameBytes = 2 << 20
	maxQueuedLoads          = 4096
)

// peer is the destination of messages.
type peer struct {
	node topology.NodeID
	// address is the one from which the peer last wrote, or "".
	address           string
	appends, controls wire.Encoder
	isDirty           bool
	// While loadCount appends wait for the loader, later ones follow them there,
	// to keep their order.
	loadCount atomic.Int32
}

type queuedLoad struct {
	group   GroupID
	peer    *peer
	address string
	message consensus.Message
}

// network batches outgoing messages. Host.mutex guards it.
type network struct {
	config     *Config
	header     []byte
	peers      map[topology.NodeID]*peer
	dirtyPeers []*peer
	loads      chan queuedLoad
}

func (h *Host) startNetwork() {
	var header wire.Encoder
	header.Byte(frameVersion)
	header.Text(h.config.ClusterID)
	header.Uvarint(uint64(h.config.Node))
	header.Text(h.config.Transport.Address())
	h.network = network{config: &h.config, header: header.Bytes, peers: map[topology.NodeID]*peer{}, loads: make(chan queuedLoad, maxQueuedLoads)}
	h.goroutines.Go(h.runLoader)
}

func (h *Host) registerHandlers() {
	h.config.Transport.HandleMessage(appendMethod, h.receiveFrame)
	h.config.Transport.HandleMessage(controlMethod, h.receiveFrame)
	h.config.Transport.Handle(offerMethod, h.handleOffer)
	h.config.Transport.Handle(chunkMethod, h.handleChunkRequest)
}

func (n *network) getPeer(node topology.NodeID) *peer {
	if n.peers[node] == nil {
		n.peers[node] = &peer{node: node}
	}
	return n.peers[node]
}

func (n *network) getAddress(p *peer) string {
	if p.address != "" {
		return p.address
	}
	return n.config.ResolveAddress(p.node)
}

func (n *network) appendMessage(frame *wire.Encoder, id GroupID, message *consensus.Message) {
	if len(frame.Bytes) == 0 {
		frame.Bytes = append(frame.Bytes, n.header...)
	}
	frame.Uvarint(uint64(id))
	message.Encode(frame)
}

func (n *network) send(g *group, message *consensus.Message) {
	p := n.getPeer(message.To.Node())
	if !p.isDirty {
		p.isDirty = true
		n.dirtyPeers = append(n.dirtyPeers, p)
	}
	switch {
	case !message.IsAppend():
		n.appendMessage(&p.controls, g.id, message)
	case message.NeedsLoad() || p.loadCount.Load() > 0:
		n.sendFrame(p, appendMethod, &p.appends)
		if len(n.loads) < cap(n.loads) { // otherwise Raft resends it
			p.loadCount.Add(1)
			n.loads <- queuedLoad{g.id, p, n.getAddress(p), *message}
		}
	default:
		if n.appendMessage(&p.appends, g.id, message); len(p.appends.Bytes) >= targetMessageFrameBytes {
			n.sendFrame(p, appendMethod, &p.appends)
		}
	}
}

func (n *network) sendFrame(p *peer, method string, frame *wire.Encoder) {
	if len(frame.Bytes) == 0 {
		return
	}
	if address := n.getAddress(p); address != "" {
		n.config.Transport.Send(address, method, frame.Bytes)
	}
	if frame.Bytes = frame.Bytes[:0]; cap(frame.Bytes) > 2*targetMessageFrameBytes {
		frame.Bytes = nil
	}
}

func (n *network) flush() {
	for _, p := range n.dirtyPeers {
		n.sendFrame(p, controlMethod, &p.controls)
		n.sendFrame(p, appendMethod, &p.appends)
		p.isDirty = false
	}
	n.dirtyPeers = n.dirtyPeers[:0]
}

// runLoader sends the appends whose entries must first be read from the log.
func (h *Host) runLoader() {
	var frame wire.Encoder
	for {
		select {
		case <-h.ctx.Done():
			return
		case load := <-h.network.loads:
			if h.loadEntries(load.group, load.message.Load) && load.address != "" {
				frame.Bytes = frame.Bytes[:0]
				h.network.appendMessage(&frame, load.group, &load.message)
				h.config.Transport.Send(load.address, appendMethod, frame.Bytes)
			}
			load.peer.loadCount.Add(-1)
		}
	}
}

type groupMessage struct {
	group GroupID
	consensus.Message
}

type messageFrame struct {
	clusterID []byte
	sender    topology.NodeID
	address   []byte
	messages  []groupMessage
}

func decodeMessageFrame(payload []byte) (messageFrame, error) {
	d := wire.NewDecoder(payload)
	d.Version("Raft frame", frameVersion)
	frame := messageFrame{clusterID: d.Blob(), sender: topology.NodeID(d.Uvarint()), address: d.Blob()}
	for d.Err() == nil && len(d.Rest()) > 0 {
		frame.messages = append(frame.messages, groupMessage{GroupID(d.Uvarint()), consensus.DecodeMessage(d)})
	}
	return frame, d.Err()
}

func (h *Host) receiveFrame(payload []byte) {
	frame, err := decodeMessageFrame(payload)
	if err != nil {
		h.config.Logger.Error("Dropping a malformed Raft frame", "sender", frame.sender, "err", err)
		return
	}
	if string(frame.clusterID) != h.config.ClusterID {
		return
	}
	h.update(func() {
		if p := h.network.getPeer(frame.sender); p.address != string(frame.address) {
			p.address = string(frame.address)
		}
		for i := range frame.messages {
			if message := &frame.messages[i]; h.admitMessage(message) {
				h.getOrCreateGroup(message.group).touch().Step(&message.Message)
			}
		}
	})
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
	return h.getStorageError() == nil && (!h.isLogFull.Load() || message.group == MetadataGroup)
}
