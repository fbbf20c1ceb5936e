package fanout

import (
	"cmp"
	"context"

	"panedb/internal/operator"
	"panedb/internal/operator/inputs"
	"panedb/internal/rpc"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
	"panedb/internal/work"
)

// ListChanges answers each of requests at epoch.
func (s *Service) ListChanges(ctx context.Context, epoch topology.Epoch, tenantID tenant.ID, requests []inputs.ChangeRequest) ([]inputs.MetricChanges, error) {
	return changesQuery.run(ctx, s, inputBatch[inputs.ChangeRequest]{epoch, tenantID, requests})
}

// ListGaps answers each of requests at epoch. The groups are not normalized.
func (s *Service) ListGaps(ctx context.Context, epoch topology.Epoch, tenantID tenant.ID, requests []inputs.GapRequest) ([][]inputs.Report, error) {
	return gapsQuery.run(ctx, s, inputBatch[inputs.GapRequest]{epoch, tenantID, requests})
}

// inputQuery is a kind of request of package inputs. It is sent from topology.ClusterVersion3 on.
//
//	request = header assignment epoch tenant uvarint(n) n*request
//	reply   = failures uvarint(n) n*reply counts
type inputQuery[Request, Reply any] struct {
	method   string
	evaluate func(*operator.Evaluator, context.Context, []operator.Partition, []Request) ([]Reply, error)
	// askLegacyNode answers for the partitions of a node that may lack the method.
	askLegacyNode func(*Service, context.Context, topology.NodeID, inputBatch[Request], assignment) ([]Reply, failures, error)
	merge         func(total *Reply, part Reply)
	encodeRequest func(*wire.Encoder, Request)
	decodeRequest func(*wire.Decoder) Request
	encodeReply   func(*wire.Encoder, Reply)
	decodeReply   func(*wire.Decoder) Reply
}

var changesQuery = inputQuery[inputs.ChangeRequest, inputs.MetricChanges]{
	"summary.changes", (*operator.Evaluator).ListChanges, (*Service).listLegacyChanges, (*inputs.MetricChanges).Merge,
	inputs.EncodeChangeRequest, inputs.DecodeChangeRequest, inputs.EncodeMetricChanges, inputs.DecodeMetricChanges,
}

var gapsQuery = inputQuery[inputs.GapRequest, []inputs.Report]{
	"summary.gaps", (*operator.Evaluator).ListGaps, (*Service).listLegacyGaps, mergeReports,
	inputs.EncodeGapRequest, inputs.DecodeGapRequest, inputs.EncodeReports, inputs.DecodeReports,
}

func mergeReports(total *[]inputs.Report, part []inputs.Report) {
	for i := range min(len(*total), len(part)) {
		(*total)[i].Merge(part[i])
	}
}

type inputBatch[Request any] struct {
	epoch    topology.Epoch
	tenant   tenant.ID
	requests []Request
}

// inputReplies answers an inputBatch for some partitions.
type inputReplies[Reply any] struct {
	replies []Reply
	counts  work.Counts
}

func (q *inputQuery[Request, Reply]) run(ctx context.Context, s *Service, batch inputBatch[Request]) ([]Reply, error) {
	if len(batch.requests) == 0 {
		return nil, nil
	}
	total, missing, err := q.gatherReplies(work.WithOrigin(ctx, work.Origin{IsReserved: true}), s, batch, assignment{})
	work.Record(ctx, total.counts)
	return total.replies, s.outages.explainDeadline(cmp.Or(err, missing.toError()), nil)
}

// gatherReplies merges the replies of the partitions of scope.
func (q *inputQuery[Request, Reply]) gatherReplies(ctx context.Context, s *Service, batch inputBatch[Request], scope assignment) (total inputReplies[Reply], _ failures, _ error) {
	missing, err := runFanOut(ctx, s, scope, &fanOut[inputReplies[Reply]]{
		preferLocal: s.MayHaveLegacyNodes(),
		call: func(ctx context.Context, node topology.NodeID, assigned assignment) (inputReplies[Reply], failures, error) {
			return q.askNode(ctx, s, node, batch, assigned)
		},
		accept: func(part inputReplies[Reply]) error {
			for i := range total.replies {
				q.merge(&total.replies[i], part.replies[i])
			}
			if total.counts.Add(part.counts); total.replies == nil {
				total.replies = part.replies
			}
			return nil
		},
	})
	return total, missing, err
}

func (q *inputQuery[Request, Reply]) askNode(ctx context.Context, s *Service, node topology.NodeID, batch inputBatch[Request], assigned assignment) (inputReplies[Reply], failures, error) {
	if s.peers.isLocal(node) {
		return q.serveBatch(ctx, s, batch, assigned)
	} else if s.MayHaveLegacyNodes() {
		replies, failed, err := q.askLegacyNode(s, ctx, node, batch, assigned)
		return inputReplies[Reply]{replies: replies}, failed, err
	}
	encodeBatch := func(encoder *wire.Encoder) {
		topology.EncodeEpoch(encoder, batch.epoch)
		batch.tenant.Encode(encoder)
		wire.EncodeList(encoder, batch.requests, q.encodeRequest)
	}
	return sendAssignment(ctx, s, node, q.method, assigned, encodeBatch, func(decoder *wire.Decoder) inputReplies[Reply] {
		part := inputReplies[Reply]{wire.DecodeList(decoder, q.decodeReply), work.DecodeCounts(decoder)}
		if len(part.replies) != len(batch.requests) {
			decoder.Failf("node %d returned %d replies for %d requests", node, len(part.replies), len(batch.requests))
		}
		return part
	})
}

// serveBatch answers an assignment from this node's replicas or, as a relay, from other nodes.
func (q *inputQuery[Request, Reply]) serveBatch(ctx context.Context, s *Service, batch inputBatch[Request], assigned assignment) (inputReplies[Reply], failures, error) {
	if assigned.relayLevel > 0 {
		return q.gatherReplies(ctx, s, batch, assigned)
	}
	readers := s.openReaders(ctx, assigned, batch.epoch, batch.tenant)
	defer readers.close()
	var meter work.Meter
	replies, err := q.evaluate(s.config.Evaluator, work.WithMeter(ctx, &meter), readers.partitions, batch.requests)
	return inputReplies[Reply]{replies, meter.GetCounts()}, readers.failures, err
}

func (q *inputQuery[Request, Reply]) register(s *Service) {
	decodeBatch := func(decoder *wire.Decoder) inputBatch[Request] {
		return inputBatch[Request]{topology.DecodeEpoch(decoder), tenant.Decode(decoder), wire.DecodeList(decoder, q.decodeRequest)}
	}
	serveBatch := func(ctx context.Context, batch inputBatch[Request], assigned assignment) (inputReplies[Reply], failures, error) {
		return q.serveBatch(ctx, s, batch, assigned)
	}
	encodeReplies := func(part inputReplies[Reply], encoder *wire.Encoder) {
		wire.EncodeList(encoder, part.replies, q.encodeReply)
		part.counts.Encode(encoder)
	}
	s.config.Transport.Handle(q.method, rpc.CatchPanics(newAssignmentHandler(decodeBatch, serveBatch, encodeReplies)))
}
