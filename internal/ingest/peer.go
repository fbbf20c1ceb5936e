package ingest

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"panedb/internal/partition"
	"panedb/internal/rpc"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The messages of writeMethod. Unmarked integers are uvarints.
//
//	request      = version:byte (length message)*
//	message      = isSecond:byte ticket count share* [condition*]
//	condition    = isSet:byte deletionCount                   one for each share, unless none is set
//	share        = partition (length command followerTerm | 0 samples metadata)
//	response     = version:byte (length ticket reply*)*       one reply for each share, and then for each
//	                                                          share of the message that got the ticket
const (
	writeMethod = "ingest.write"
	peerVersion = 3
)

// peerExpansion is the memory of a forwarded write for each byte of its message.
const peerExpansion = 4

// sharedCallTimeout is how long the messages of one call wait for each other. The incomplete
// ones then get tickets, so that a stalled partition delays no other.
const sharedCallTimeout = 100 * time.Millisecond

var messageEncoderPool = sync.Pool{New: func() any { return new(wire.Encoder) }}

// forwardShares sends shares to a peer and sets their replies. If the peer asks for keys,
// a second message brings those of supplyKeys; see continuation.go.
func (s *Service) forwardShares(ctx context.Context, peer topology.NodeID, shares []*share, supplyKeys func(*share) bool) error {
	ticket, err := s.exchangeShares(ctx, peer, messageHeader{}, shares, nil)
	if err != nil {
		return err
	}
	var keyed []*share
	for _, share := range shares {
		if share.reply.kind == replyNewSeries && supplyKeys(share) {
			keyed = append(keyed, share)
		}
	}
	if ticket == 0 {
		shares = nil
	}
	if len(keyed)+len(shares) > 0 {
		_, err = s.exchangeShares(ctx, peer, messageHeader{isSecond: true, ticket: ticket}, keyed, shares)
	}
	return err
}

type messageHeader struct {
	isSecond bool
	ticket   uint64 // 0 if no command of the first message is in flight
}

func encodeMessage(encoder *wire.Encoder, header messageHeader, shares []*share) {
	encoder.Bool(header.isSecond)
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
}

// exchangeShares sends one message. earlier holds the shares of the message that got header.ticket.
func (s *Service) exchangeShares(ctx context.Context, peer topology.NodeID, header messageHeader, shares, earlier []*share) (ticket uint64, err error) {
	encoder := messageEncoderPool.Get().(*wire.Encoder)
	defer messageEncoderPool.Put(encoder)
	encoder.Bytes = encoder.Bytes[:0]
	encodeMessage(encoder, header, shares)
	// A request for keys must not wait for the commit of other messages.
	mayLackKeys := func(share *share) bool { return len(share.command) == 0 && len(share.samples.Keys) == 0 }
	response, err := s.getOutbox(peer).exchangeMessage(ctx, encoder.Bytes, !header.isSecond && !slices.ContainsFunc(shares, mayLackKeys))
	if err != nil {
		return 0, err
	}
	decoder := wire.NewDecoder(response)
	ticket = decoder.Uvarint()
	for _, share := range shares {
		share.reply = decodeReply(decoder, share.getIndexLimit())
	}
	for _, share := range earlier {
		if share.reply.kind == replyInFlight && !slices.Contains(shares, share) {
			share.reply = decodeReply(decoder, share.getIndexLimit())
		} else {
			decodeReply(decoder, math.MaxInt)
		}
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

// receivedShares holds the decoded shares of one message, for reuse.
type receivedShares struct {
	header messageHeader
	shares []*share
	// earlier is the proposal of header.ticket, or nil.
	earlier *proposal
	started proposal
}

var receivedSharesPool = sync.Pool{New: func() any { return new(receivedShares) }}

func (r *receivedShares) decodeMessage(message []byte) error {
	decoder := wire.NewDecoder(message)
	r.header = messageHeader{isSecond: decoder.Bool(), ticket: decoder.Uvarint()}
	count := decoder.Count()
	r.shares = r.shares[:0]
	for index := 0; index < count && decoder.Err() == nil; index++ {
		r.shares = slices.Grow(r.shares, 1)[:index+1]
		if r.shares[index] == nil {
			r.shares[index] = new(share)
		}
		share := r.shares[index]
		share.partition, share.command, share.followerTerm = topology.PartitionID(decoder.Uvarint()), decoder.Blob(), 0
		if len(share.command) > 0 {
			share.followerTerm = decoder.Uvarint()
			continue
		}
		share.samples.Decode(decoder)
		share.metadata = partition.DecodeMetadataList(decoder)
	}
	hasConditions := len(decoder.Rest()) > 0
	for _, share := range r.shares {
		share.condition = condition{}
		if hasConditions {
			share.condition = condition{isSet: decoder.Bool(), deletionCount: decoder.Uvarint()}
		}
	}
	return decoder.Finish()
}

func (s *Service) handlePeerWrite(ctx context.Context, request []byte) ([]byte, error) {
	release, err := s.memory.reserveForwarded(ctx, min(peerExpansion*int64(len(request)), s.memory.getRequestLimit()))
	if err != nil {
		return nil, err
	}
	defer release()
	decoder := wire.NewDecoder(request)
	decoder.Version(writeMethod, peerVersion)
	var messages []*receivedShares
	for len(decoder.Rest()) > 0 && decoder.Err() == nil {
		received, err := s.receiveMessage(decoder.Blob())
		if err != nil {
			return nil, err
		}
		messages = append(messages, received)
	}
	for _, received := range messages {
		received.started = s.proposeShares(ctx, received.shares, nil)
	}
	var timeout <-chan struct{}
	if len(messages) > 1 {
		sharedContext, cancel := context.WithTimeout(ctx, sharedCallTimeout)
		defer cancel()
		timeout = sharedContext.Done()
	}
	response, replies := wire.Encoder{Bytes: []byte{peerVersion}}, messageEncoderPool.Get().(*wire.Encoder)
	defer messageEncoderPool.Put(replies)
	for _, received := range messages {
		replies.Bytes = replies.Bytes[:0]
		if received.needsKeys() || timeout != nil && !received.started.completions.waitUntilComplete(timeout) {
			s.replyWithTicket(replies, received)
		} else {
			received.replyWithOutcomes(ctx, replies)
		}
		response.Blob(replies.Bytes)
	}
	return response.Bytes, decoder.Finish()
}

func (s *Service) receiveMessage(message []byte) (*receivedShares, error) {
	received := receivedSharesPool.Get().(*receivedShares)
	if err := received.decodeMessage(message); err != nil {
		return nil, err
	}
	if ticket := received.header.ticket; ticket != 0 {
		received.earlier = s.continuations.take(ticket)
		if received.earlier == nil {
			return nil, ErrUnavailable.Errorf("the leader no longer has the outcome of the write")
		}
	}
	return received, nil
}

// needsKeys reports whether the sender can bring keys while other shares of the message commit.
func (r *receivedShares) needsKeys() bool {
	lacksKeys := func(share *share) bool { return share.reply.kind == replyNewSeries }
	return !r.header.isSecond && r.started.enqueuedCount > 0 && slices.ContainsFunc(r.shares, lacksKeys)
}

func (s *Service) replyWithTicket(encoder *wire.Encoder, received *receivedShares) {
	// The replies can change once the ticket exists.
	var replies wire.Encoder
	for _, share := range received.shares {
		encodeReply(&replies, &share.reply)
	}
	encoder.Uvarint(s.continuations.add(&received.started, s.config.Limits.Timeout))
	encoder.Bytes = append(encoder.Bytes, replies.Bytes...)
}

// replyWithOutcomes returns r to its pool.
func (r *receivedShares) replyWithOutcomes(ctx context.Context, encoder *wire.Encoder) {
	r.started.wait(ctx)
	shares := r.shares
	if r.earlier != nil {
		r.earlier.wait(ctx)
		shares = slices.Concat(shares, r.earlier.shares)
		defer receivedSharesPool.Put(&receivedShares{shares: r.earlier.shares})
	}
	encoder.Uvarint(0)
	for _, share := range shares {
		encodeReply(encoder, &share.reply)
		share.samples.Keys, share.samples.Histograms, share.metadata, share.command, share.reply = nil, nil, nil, nil, shareReply{}
	}
	*r = receivedShares{shares: r.shares}
	receivedSharesPool.Put(r)
}
