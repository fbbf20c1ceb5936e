package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"panedb/internal/ingest/pacing"
	"panedb/internal/partition"
	"panedb/internal/rpc"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The messages of writeMethod. Unmarked integers are uvarints.
//
//	request      = version:byte (length message)*             several only from releases before topology.ClusterVersion4
//	message      = kind:byte [delayedCount] ticket count share* [condition*]
//	condition    = isSet:byte deletionCount                   one for each share, unless none is set
//	share        = partition (length command followerTerm | 0 samples metadata)
//	response     = version:byte (length ticket reply*)* [clock]   one reply for each share of the session, those
//	                                                          of the newest message first
//	clock        = nanoseconds:8                              the leader's pacing.Clock, after a messageStep
const (
	writeMethod = "ingest.write"
	peerVersion = 3
)

// peerExpansion is the memory of a forwarded write for each byte of its message.
const peerExpansion = 4

// maxDelayedCount bounds messageHeader.delayedCount. Pacing needs no more to tell that writes are dense.
const maxDelayedCount = 16

type messageKind byte

const (
	// A session before topology.ClusterVersion4 has at most two messages, and its replies lack the outcomes of single samples.
	messageLegacyFirst messageKind = iota
	messageLegacyLast
	// messageStep is any message of a session, from topology.ClusterVersion4 on.
	messageStep
)

type messageHeader struct {
	kind messageKind
	// delayedCount is the number of requests in the message if they have waited for the end of a round, or else 0.
	delayedCount int
	ticket       uint64 // 0 in the first message of a session
}

// getNextKind returns the kind of the message that follows the response with h.ticket.
func (h messageHeader) getNextKind() messageKind {
	switch {
	case h.kind == messageStep:
		return messageStep
	case h.ticket != 0:
		return messageLegacyLast
	}
	return messageLegacyFirst
}

var messageEncoderPool = sync.Pool{New: func() any { return new(wire.Encoder) }}

// encodeRequest sets request to that of one message.
func encodeRequest(request *wire.Encoder, header messageHeader, shares []*share) {
	encoder := messageEncoderPool.Get().(*wire.Encoder)
	defer messageEncoderPool.Put(encoder)
	if encoder.Bytes = append(encoder.Bytes[:0], byte(header.kind)); header.kind == messageStep {
		encoder.Count(header.delayedCount)
	}
	encoder.Uvarint(header.ticket)
	encoder.Count(len(shares))
	for _, share := range shares {
		encoder.Uvarint(uint64(share.partition))
		encoder.Blob(share.command)
		if len(share.command) > 0 {
			encoder.Uvarint(share.followerTerm)
			continue
		}
		share.samples.Encode(encoder)
		partition.EncodeMetadataList(encoder, share.metadata)
	}
	if slices.ContainsFunc(shares, func(share *share) bool { return share.condition.isSet }) {
		for _, share := range shares {
			encoder.Bool(share.condition.isSet)
			encoder.Uvarint(share.condition.deletionCount)
		}
	}
	request.Bytes = append(request.Bytes[:0], peerVersion)
	request.Blob(encoder.Bytes)
}

// decodeResponse sets the replies of shares from the response to one message.
func (s *Service) decodeResponse(peer topology.NodeID, response *wire.Decoder, shares []*share) (ticket uint64, err error) {
	decoder := wire.NewDecoder(response.Blob())
	if len(response.Rest()) > 0 {
		if reading := time.Duration(response.Uint64()); reading > 0 && peer < s.config.View.LocalNode() {
			s.roundClock.ObserveReading(peer, reading, time.Now())
		}
	}
	if err := response.Finish(); err != nil {
		return 0, err
	}
	ticket = decoder.Uvarint()
	for _, share := range shares {
		share.reply = decodeReply(decoder, share.getIndexLimit())
	}
	return ticket, decoder.Finish()
}

// callPeer returns a decoder of the response, after its version.
func (s *Service) callPeer(ctx context.Context, peer topology.NodeID, method string, request []byte) (*wire.Decoder, error) {
	address := s.config.View.Map().Nodes[peer].PeerAddress
	if address == "" {
		return nil, rpc.ErrUnreachable.Errorf("the address of node %d is not known", peer)
	}
	response, err := s.config.Transport.Call(ctx, address, method, request)
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(response)
	decoder.Version(method, peerVersion)
	return decoder, nil
}

// replicaCallTimeout bounds one call of callReplicas.
const replicaCallTimeout = 2 * time.Second

// callReplicas calls the leader of a partition, and then each replica, until decode has read a response.
func (s *Service) callReplicas(ctx context.Context, id topology.PartitionID, method string, request []byte, decode func(*wire.Decoder)) (err error) {
	view := s.config.View
	for _, node := range append([]topology.NodeID{view.Leader(id)}, view.Map().Partitions[id].Replicas...) {
		callContext, cancel := context.WithTimeout(ctx, replicaCallTimeout)
		var decoder *wire.Decoder
		if decoder, err = s.callPeer(callContext, node, method, request); err == nil {
			decode(decoder)
			err = decoder.Finish()
		}
		if cancel(); err == nil {
			break
		}
	}
	return err
}

// peerSession is the session of another node's delivery. It is reused.
type peerSession struct {
	session
	header messageHeader // of the last message
	pool   sharePool
	// shares has the shares of all messages, in the order of their replies.
	shares []*share
}

var peerSessionPool = sync.Pool{New: func() any { return new(peerSession) }}

func decodeMessageHeader(decoder *wire.Decoder) (header messageHeader) {
	switch header.kind = messageKind(decoder.Byte()); {
	case header.kind == messageStep:
		header.delayedCount = int(min(decoder.Uvarint(), maxDelayedCount))
	case header.kind > messageStep:
		decoder.Failf("unknown message kind %d", header.kind)
	}
	header.ticket = decoder.Uvarint()
	return header
}

// decodeShares reads the rest of a message.
func (p *sharePool) decodeShares(decoder *wire.Decoder) ([]*share, error) {
	start := len(*p)
	for count := decoder.Count(); count > 0 && decoder.Err() == nil; count-- {
		share := p.acquireShare()
		share.partition, share.command, share.followerTerm = topology.PartitionID(decoder.Uvarint()), decoder.Blob(), 0
		if len(share.command) > 0 {
			share.followerTerm = decoder.Uvarint()
			continue
		}
		share.samples.Decode(decoder)
		share.metadata = partition.DecodeMetadataList(decoder)
	}
	shares, hasConditions := slices.Clip((*p)[start:]), len(decoder.Rest()) > 0
	for _, share := range shares {
		share.condition = condition{}
		if hasConditions {
			share.condition = condition{isSet: decoder.Bool(), deletionCount: decoder.Uvarint()}
		}
	}
	return shares, decoder.Finish()
}

func (s *Service) handlePeerWrite(ctx context.Context, request []byte) ([]byte, error) {
	release, err := s.memory.reserveForwarded(ctx, min(peerExpansion*int64(len(request)), s.memory.getRequestLimit()))
	if err != nil {
		return nil, err
	}
	defer release()
	decoder := wire.NewDecoder(request)
	decoder.Version(writeMethod, peerVersion)
	var sessions []*peerSession
	for len(decoder.Rest()) > 0 && decoder.Err() == nil {
		received, err := s.receiveMessage(ctx, decoder.Blob())
		if err != nil {
			for _, abandoned := range sessions {
				abandoned.collectReplies(true)
			}
			return nil, err
		}
		sessions = append(sessions, received)
	}
	response := wire.Encoder{Bytes: []byte{peerVersion}}
	hasClock := len(sessions) == 1 && sessions[0].header.kind == messageStep
	for _, received := range sessions {
		received.wait(ctx, received.header.kind)
		s.answerMessage(&response, received, ctx.Err() != nil)
	}
	if hasClock {
		response.Uint64(uint64(s.roundClock.Read(time.Now())))
	}
	return response.Bytes, decoder.Finish()
}

// receiveMessage proposes the shares of a message, and returns its session.
func (s *Service) receiveMessage(ctx context.Context, message []byte) (*peerSession, error) {
	decoder := wire.NewDecoder(message)
	header := decodeMessageHeader(decoder)
	var received *peerSession
	if header.ticket == 0 {
		received = peerSessionPool.Get().(*peerSession)
	} else if received = s.sessions.take(header.ticket); received == nil {
		return nil, ErrUnavailable.Errorf("the leader no longer has the outcome of the write")
	}
	shares, err := received.pool.decodeShares(decoder)
	if err != nil {
		received.collectReplies(true)
		return nil, err
	}
	received.header, received.shares = header, append(shares, received.shares...)
	received.addProposal(s.proposeShares(ctx, shares, s.getForwardedFlushDelay(header)))
	return received, nil
}

// getForwardedFlushDelay returns how long the commands of a peer's message wait for others.
func (s *Service) getForwardedFlushDelay(header messageHeader) time.Duration {
	if header.delayedCount > 0 || header.ticket != 0 {
		s.pacer.CountArrivals(s.roundClock.Read(time.Now()), header.delayedCount)
		return pacing.GatherTime
	}
	if delay := s.admitArrival(); delay > 0 {
		return delay + pacing.GatherTime
	}
	return 0
}

// getLocalFlushDelay is getForwardedFlushDelay for a delivery of this node.
func (s *Service) getLocalFlushDelay(isDelayed bool) time.Duration {
	if isDelayed && len(s.config.View.Map().Nodes) > 1 {
		return pacing.GatherTime
	}
	return 0
}

// answerMessage appends the response to the last message of received, which it passes on.
func (s *Service) answerMessage(response *wire.Encoder, received *peerSession, isLast bool) {
	isInFlight, replies := received.collectReplies(isLast), messageEncoderPool.Get().(*wire.Encoder)
	defer messageEncoderPool.Put(replies)
	replies.Bytes = replies.Bytes[:0]
	for _, share := range received.shares {
		if received.header.kind != messageStep {
			share.reply.result.Outcomes = nil
		}
		encodeReply(replies, &share.reply)
		// The memory of the request is no longer reserved.
		share.samples.Keys, share.samples.Histograms, share.metadata, share.command = nil, nil, nil, nil
	}
	var ticket wire.Encoder
	if isInFlight {
		ticket.Uvarint(s.sessions.add(received, s.config.Limits.Timeout))
	} else {
		ticket.Uvarint(0)
		*received = peerSession{pool: received.pool[:0]}
		peerSessionPool.Put(received)
	}
	replies.Bytes = slices.Insert(replies.Bytes, 0, ticket.Bytes...)
	response.Blob(replies.Bytes)
}
