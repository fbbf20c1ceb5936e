package ingest

import (
	"context"
	"math"
	"slices"
	"sync"

	"panedb/internal/errid"
	"panedb/internal/partition"
	"panedb/internal/rpc"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The messages of writeMethod. Unmarked integers are uvarints.
//
//	request      = version:byte isSecond:byte ticket count share*
//	share        = partition (length command origin | 0 samples metadata)
//	origin       = term seriesID hash:16
//	response     = version:byte ticket (kind:byte reply)*     one for each share, and then for each share
//	                                                          of the message that got the request's ticket
//	failed       = errorID errorText leaderHint
//	applied      = hasRefusals:byte [watermark:varint lateness:varint deduplicated counts counts counts]
//	counts       = total histograms firstIndex                          conflict, too late, retry
//	newSeries    = watermark:varint lateness:varint count indexDelta*
//	overLimit    = length explanation count indexDelta*
const (
	writeMethod = "ingest.write"
	peerVersion = 3
)

// peerExpansion is the memory of a forwarded write for each byte of its message.
const peerExpansion = 4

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

// exchangeShares sends one message. earlier holds the shares of the message that got header.ticket.
func (s *Service) exchangeShares(ctx context.Context, peer topology.NodeID, header messageHeader, shares, earlier []*share) (ticket uint64, err error) {
	encoder := messageEncoderPool.Get().(*wire.Encoder)
	defer messageEncoderPool.Put(encoder)
	encoder.Bytes = append(encoder.Bytes[:0], peerVersion)
	encoder.Bool(header.isSecond)
	encoder.Uvarint(header.ticket)
	encoder.Count(len(shares))
	for _, share := range shares {
		encoder.Uvarint(uint64(share.partition))
		encoder.Blob(share.command)
		if len(share.command) > 0 {
			share.origin.encode(encoder)
			continue
		}
		share.samples.Encode(encoder)
		partition.EncodeMetadataList(encoder, share.metadata)
	}
	decoder, err := s.callPeer(ctx, peer, writeMethod, encoder.Bytes)
	if err != nil {
		return 0, err
	}
	ticket = decoder.Uvarint()
	for _, share := range shares {
		share.reply = decodeReply(decoder, len(share.rowIndexes))
	}
	for _, share := range earlier {
		if share.reply.kind == replyInFlight && !slices.Contains(shares, share) {
			share.reply = decodeReply(decoder, len(share.rowIndexes))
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
}

var receivedSharesPool = sync.Pool{New: func() any { return new(receivedShares) }}

func (r *receivedShares) decodeRequest(request []byte) ([]*share, error) {
	decoder := wire.NewDecoder(request)
	decoder.Version(writeMethod, peerVersion)
	r.header = messageHeader{isSecond: decoder.Bool(), ticket: decoder.Uvarint()}
	count := decoder.Count()
	for index := 0; index < count && decoder.Err() == nil; index++ {
		if index == len(r.shares) {
			r.shares = append(r.shares, new(share))
		}
		share := r.shares[index]
		share.partition, share.command, share.origin = topology.PartitionID(decoder.Uvarint()), decoder.Blob(), commandOrigin{}
		if len(share.command) > 0 {
			share.origin.decode(decoder)
			continue
		}
		share.samples.Decode(decoder)
		share.metadata = partition.DecodeMetadataList(decoder)
	}
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	return r.shares[:count], nil
}

func (s *Service) handlePeerWrite(ctx context.Context, request []byte) ([]byte, error) {
	memory := reservation{memory: &s.memory}
	if err := memory.Reserve(min(peerExpansion*int64(len(request)), s.memory.getRequestLimit())); err != nil {
		return nil, err
	}
	defer memory.release()
	received := receivedSharesPool.Get().(*receivedShares)
	shares, err := received.decodeRequest(request)
	if err != nil {
		return nil, err
	}
	var earlier *proposal
	if ticket := received.header.ticket; ticket != 0 {
		earlier = s.continuations.take(ticket)
		if earlier == nil {
			return nil, ErrUnavailable.Errorf("the leader no longer has the outcome of the write")
		}
	}
	started := s.proposeShares(ctx, shares, nil)
	encoder := wire.Encoder{Bytes: append(make([]byte, 0, 2+2*len(shares)), peerVersion)}
	lacksKeys := func(share *share) bool { return share.reply.kind == replyNewSeries }
	if !received.header.isSecond && started.enqueuedCount > 0 && slices.ContainsFunc(shares, lacksKeys) {
		var replies wire.Encoder
		for _, share := range shares {
			encodeReply(&replies, &share.reply)
		}
		encoder.Uvarint(s.continuations.add(new(started), s.config.Limits.Timeout))
		return append(encoder.Bytes, replies.Bytes...), nil
	}
	started.wait(ctx)
	if earlier != nil {
		earlier.wait(ctx)
		shares = slices.Concat(shares, earlier.shares)
		defer receivedSharesPool.Put(&receivedShares{shares: slices.Clip(earlier.shares)})
	}
	encoder.Uvarint(0)
	for _, share := range shares {
		encodeReply(&encoder, &share.reply)
		share.samples.Keys, share.samples.Histograms, share.metadata, share.command, share.reply = nil, nil, nil, nil, shareReply{}
	}
	receivedSharesPool.Put(received)
	return encoder.Bytes, nil
}

func listSampleCounts(result *partition.WriteResult) [3]*partition.SampleCount {
	return [...]*partition.SampleCount{&result.Conflict, &result.TooLate, &result.Retry}
}

func encodeReply(encoder *wire.Encoder, reply *shareReply) {
	encoder.Byte(byte(reply.kind))
	switch reply.kind {
	case replyInFlight, replyDeferred:
	case replyFailed:
		id, _ := errid.From(reply.err)
		encoder.Text(string(id))
		encoder.Text(reply.err.Error())
		encoder.Uvarint(uint64(reply.leaderHint))
	case replyApplied:
		hasRefusals := reply.result != partition.WriteResult{}
		encoder.Bool(hasRefusals)
		if hasRefusals {
			encoder.Varint(reply.result.Watermark)
			encoder.Varint(reply.result.Lateness)
			encoder.Count(reply.result.Deduplicated)
			for _, count := range listSampleCounts(&reply.result) {
				encoder.Count(count.Total)
				encoder.Count(count.Histograms)
				encoder.Count(count.FirstIndex)
			}
		}
	case replyNewSeries:
		encoder.Varint(reply.result.Watermark)
		encoder.Varint(reply.result.Lateness)
		encodeIndexes(encoder, reply.indexes)
	case replyOverLimit:
		encoder.Text(reply.explanation)
		encodeIndexes(encoder, reply.indexes)
	}
}

func encodeIndexes(encoder *wire.Encoder, indexes []int) {
	encoder.Count(len(indexes))
	previous := 0
	for _, index := range indexes {
		encoder.Count(index - previous)
		previous = index
	}
}

// decodeReply checks that every index is below sampleCount.
func decodeReply(decoder *wire.Decoder, sampleCount int) shareReply {
	decodeIndex := func(base int) int {
		delta := decoder.Uvarint()
		if delta >= uint64(sampleCount-base) {
			decoder.Failf("index %d+%d in a share of %d samples", base, delta, sampleCount)
			return base
		}
		return base + int(delta)
	}
	decodeIndexes := func() []int {
		indexes, previous := make([]int, decoder.Count()), 0
		for position := range indexes {
			previous = decodeIndex(previous)
			indexes[position] = previous
		}
		return indexes
	}
	reply := shareReply{kind: replyKind(decoder.Byte())}
	switch reply.kind {
	case replyInFlight, replyDeferred:
	case replyFailed:
		reply.err = errid.ID(decoder.Text()).WithText(decoder.Text())
		reply.leaderHint = topology.NodeID(decoder.Uvarint())
	case replyApplied:
		if decoder.Bool() {
			reply.result = partition.WriteResult{Watermark: decoder.Varint(), Lateness: decoder.Varint(), Deduplicated: int(decoder.Uvarint())}
			for _, count := range listSampleCounts(&reply.result) {
				*count = partition.SampleCount{Total: int(decoder.Uvarint()), Histograms: int(decoder.Uvarint()), FirstIndex: decodeIndex(0)}
			}
		}
	case replyNewSeries:
		reply.result = partition.WriteResult{Watermark: decoder.Varint(), Lateness: decoder.Varint()}
		reply.indexes = decodeIndexes()
	case replyOverLimit:
		reply.explanation, reply.indexes = decoder.Text(), decodeIndexes()
	default:
		decoder.Failf("unknown reply kind %d", reply.kind)
	}
	return reply
}
