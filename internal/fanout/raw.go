package fanout

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/operator"
	"panedb/internal/panics"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
	"panedb/internal/work"
)

// rawQuery is a kind of read whose result is a sorted set of items, each of
// which comes straight from the store.
//
//	request = header assignment epoch text(label name) uvarint(max rank) varint(min time) varint(max time)
//	          uvarint(limit) varint(max bytes) uvarint(n) n*matchers tenant
//	          [varint(window width) varint(window interval)], from topology.ClusterVersion4 on
//	reply   = failures uvarint(n) n*item
type rawQuery[Item any] struct {
	method string
	// gather adds the items of one partition, until collector.add reports false.
	gather  func(partition operator.Partition, request rawRequest, collected *collector[Item]) error
	compare func(a, b Item) int
	size    func(Item) int
	encode  func(*wire.Encoder, Item)
	decode  func(*wire.Decoder) Item
}

// rawRequest is a Selection whose MaxBytes limits the items, and
// that has at least one matcher set.
type rawRequest struct {
	Selection
	epoch     topology.Epoch
	labelName string
	// maxRank bounds the ranks of a sample of series.
	maxRank uint64
	// knownTexts holds label names or values that this node has already gathered.
	knownTexts map[string]bool
}

// collector keeps the first Limit distinct items within MaxBytes and the node's budget.
type collector[Item any] struct {
	query   *rawQuery[Item]
	request *rawRequest
	items   []Item
	bytes   int64
	memory  *budget.Reservation
	// checkContext returns the error of the request's context. err is why add has reported false.
	checkContext func() error
	err          error
	// sortedCount is the length after the last compaction, which drops duplicates
	// and excess items. compactAt is the length that starts the next.
	sortedCount, compactAt int
}

// newCollector returns an empty collector. The caller closes its memory.
func (q *rawQuery[Item]) newCollector(ctx context.Context, s *Service, request *rawRequest) *collector[Item] {
	return &collector[Item]{query: q, request: request, memory: s.NewReservation(ctx), checkContext: ctx.Err}
}

// checkLimits sets c.err, and reports whether it is nil.
func (c *collector[Item]) checkLimits() bool {
	if c.bytes > c.request.MaxBytes {
		c.err = ErrOverLimit
	} else if c.err == nil && c.bytes > c.memory.GetBytes() {
		c.err = c.memory.Grow(c.bytes + c.bytes/8 - c.memory.GetBytes())
	}
	c.err = cmp.Or(c.err, c.checkContext())
	return c.err == nil
}

// isPastLimit reports that Limit items are known to precede item.
func (c *collector[Item]) isPastLimit(item Item) bool {
	return c.sortedCount > 0 && c.sortedCount == c.request.Limit && c.query.compare(item, c.items[c.sortedCount-1]) > 0
}

// add reports false if the request has failed.
func (c *collector[Item]) add(item Item) bool {
	c.items = append(c.items, item)
	c.bytes += int64(c.query.size(item))
	if len(c.items) >= c.compactAt {
		c.compact()
	}
	return c.checkLimits()
}

// compact sorts each item only once, since sorting is most of the cost of a large result.
func (c *collector[Item]) compact() {
	added := c.items[c.sortedCount:]
	slices.SortFunc(added, c.query.compare)
	added = slices.CompactFunc(added, func(a, b Item) bool { return c.query.compare(a, b) == 0 })
	c.merge(c.items[:c.sortedCount], added)
}

// merge sets the items to the union of two sorted sets.
func (c *collector[Item]) merge(left, right []Item) {
	c.items = make([]Item, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		switch order := c.query.compare(left[0], right[0]); {
		case order < 0:
			c.items, left = append(c.items, left[0]), left[1:]
		case order > 0:
			c.items, right = append(c.items, right[0]), right[1:]
		default:
			right = right[1:]
		}
	}
	c.items = append(append(c.items, left...), right...)
	if limit := c.request.Limit; limit > 0 && len(c.items) > limit {
		c.items = slices.Delete(c.items, limit, len(c.items))
	}
	c.bytes, c.sortedCount, c.compactAt = 0, len(c.items), 4*len(c.items)+1024
	for _, item := range c.items {
		c.bytes += int64(c.query.size(item))
	}
}

// run gathers the items of all partitions that the selection can match.
func (q *rawQuery[Item]) run(ctx context.Context, s *Service, request rawRequest) ([]Item, error) {
	cluster := s.config.View.Map()
	if cluster == nil {
		return nil, ErrNotJoined
	}
	if cluster.ClusterVersion < topology.ClusterVersion4 {
		request.Stride = store.Stride{}
	}
	if len(request.MatcherSets) == 0 {
		request.MatcherSets = [][]*labels.Matcher{nil}
	}
	partitions := ListPartitions(cluster, compiler.UnitePinnedValues(request.MatcherSets, cluster.PartitionLabel))
	if request.IsForRules {
		ctx = work.WithOrigin(ctx, work.Origin{IsReserved: true})
	}
	maxBytes := cmp.Or(request.MaxBytes, DefaultMaxBytes)
	request.MaxBytes = GetTableLimit(maxBytes)
	work.Record(ctx, work.Counts{work.IndexSearches: int64(len(request.MatcherSets) * cmp.Or(len(partitions), len(cluster.Partitions)))})
	items, missing, err := q.gatherItems(ctx, s, request, assignment{partitions: partitions})
	if err := cmp.Or(err, missing.toError()); err != nil {
		return nil, ExplainLimit(err, "the selection", maxBytes)
	}
	return items, nil
}

// gatherItems merges the items of the partitions of scope.
func (q *rawQuery[Item]) gatherItems(ctx context.Context, s *Service, request rawRequest, scope assignment) ([]Item, failures, error) {
	total := q.newCollector(ctx, s, &request)
	defer total.memory.Close()
	missing, err := runFanOut(ctx, s, scope, &fanOut[[]Item]{
		hedgeDelay: ReadHedgeDelay,
		call: func(ctx context.Context, node topology.NodeID, assigned assignment) ([]Item, failures, error) {
			if s.peers.isLocal(node) {
				return q.serve(ctx, s, request, assigned)
			}
			return q.askRemoteNode(ctx, s, node, request, assigned)
		},
		accept: func(items []Item) error {
			total.merge(total.items, items)
			total.checkLimits()
			return total.err
		},
	})
	if err != nil {
		return nil, nil, err
	}
	work.Record(ctx, work.Counts{work.SeriesBound: int64(len(total.items)), work.BytesSent: total.bytes})
	return total.items, missing, nil
}

func (q *rawQuery[Item]) askRemoteNode(ctx context.Context, s *Service, node topology.NodeID, request rawRequest, assigned assignment) ([]Item, failures, error) {
	return sendAssignment(ctx, s, node, q.method, assigned, request.encode, func(decoder *wire.Decoder) []Item { return wire.DecodeList(decoder, q.decode) })
}

// serve answers an assignment from this node's replicas or, as a relay, from other nodes.
func (q *rawQuery[Item]) serve(ctx context.Context, s *Service, request rawRequest, assigned assignment) ([]Item, failures, error) {
	if assigned.relayLevel == 0 {
		return q.gatherLocally(ctx, s, request, assigned)
	}
	return q.gatherItems(ctx, s, request, assigned)
}

func (q *rawQuery[Item]) gatherLocally(ctx context.Context, s *Service, request rawRequest, assigned assignment) ([]Item, failures, error) {
	readers := s.openReaders(ctx, assigned, request.epoch, request.Tenant)
	defer readers.close()
	// The size of the result is unknown until the index has been read.
	ticket, err := s.config.Queue.Admit(ctx, time.Duration(len(readers.partitions))*time.Millisecond)
	if err != nil {
		return nil, nil, err
	}
	defer ticket.Release()
	request.knownTexts = map[string]bool{}
	collected := q.newCollector(ctx, s, &request)
	defer collected.memory.Close()
	for _, partition := range readers.partitions {
		if request.HiddenDeletionID != 0 {
			partition.Reader.HidePendingSamples(request.HiddenDeletionID)
		}
		err := panics.Catch(func() error { return q.gather(partition, request, collected) })
		if err := cmp.Or(err, partition.Reader.Err(), collected.err, ctx.Err()); err != nil {
			return nil, nil, err
		}
	}
	collected.compact()
	return collected.items, readers.failures, nil
}

func (q *rawQuery[Item]) register(s *Service) {
	serve := func(ctx context.Context, request rawRequest, assigned assignment) ([]Item, failures, error) {
		return q.serve(ctx, s, request, assigned)
	}
	encodeItems := func(items []Item, encoder *wire.Encoder) { wire.EncodeList(encoder, items, q.encode) }
	s.config.Transport.Handle(q.method, newAssignmentHandler(decodeRawRequest, serve, encodeItems))
}

func (r rawRequest) encode(encoder *wire.Encoder) {
	EncodeEpoch(encoder, r.epoch)
	encoder.Text(r.labelName)
	encoder.Uvarint(r.maxRank)
	encoder.Varint(r.MinTime)
	encoder.Varint(r.MaxTime)
	encoder.Count(max(r.Limit, 0))
	encoder.Varint(r.MaxBytes)
	wire.EncodeList(encoder, r.MatcherSets, (*wire.Encoder).Matchers)
	r.Tenant.Encode(encoder)
	if r.Stride != (store.Stride{}) || r.HiddenDeletionID != 0 {
		encoder.Varint(r.Stride.Width)
		encoder.Varint(r.Stride.Interval)
	}
	if r.HiddenDeletionID != 0 {
		encoder.Uvarint(r.HiddenDeletionID)
	}
}

func decodeRawRequest(decoder *wire.Decoder) rawRequest {
	request := rawRequest{epoch: DecodeEpoch(decoder), labelName: decoder.Text(), maxRank: decoder.Uvarint(), Selection: Selection{
		MinTime: decoder.Varint(), MaxTime: decoder.Varint(), Limit: int(decoder.Uvarint()), MaxBytes: decoder.Varint(),
		MatcherSets: wire.DecodeList(decoder, (*wire.Decoder).Matchers), Tenant: tenant.Decode(decoder),
	}}
	if len(decoder.Rest()) > 0 {
		request.Stride = store.Stride{Width: decoder.Varint(), Interval: decoder.Varint()}
	}
	if len(decoder.Rest()) > 0 {
		request.HiddenDeletionID = decoder.Uvarint()
	}
	return request
}
