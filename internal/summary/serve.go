package summary

import (
	"context"
	"math"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// readCellsMethod reads a summary from the cells of an owner. The owner
// filters, merges and rounds, so that only final floats travel.
//
//	request = version key summary epoch steps function(1 byte) float64(quantile) varint(max bytes) varint(timeout, ns)
//	          uvarint(cached steps) uvarint(their epoch) bool(waits for warm-up)
//	key     = uint64(fingerprint) varint(pane width) uvarint(retained panes)
//	reply   = bool(warming) bool(warm-up ended) bool(behind) bool(cache valid) matrix
const readCellsMethod = "owner.read"

// viewCacheBytes bounds the cached views of one maintained summary. Each counts as
// at least minViewBytes, which bounds their number too.
const (
	viewCacheBytes = 256 << 20
	minViewBytes   = 64 << 10
)

// cellRequest asks for summary, derived from the maintained summary with key.
type cellRequest struct {
	key      instanceKey
	summary  compiler.Summary
	epoch    topology.Epoch
	steps    matrix.Steps
	output   cell.Output
	maxBytes int64
	// timeout bounds the wait for an owner that has not reached epoch.
	timeout time.Duration
	cached  CachedSteps
	// waitsForWarmUp asks for no cells, only for a reply once the warm-up has loaded
	// steps, or timeout has passed.
	waitsForWarmUp bool
}

type cellReply struct {
	// matrix covers a contiguous part of the request's steps. It is nil if the
	// owner covers none.
	matrix *matrix.Matrix
	// isWarming reports that the owner may have the summary, or more of the steps, soon.
	isWarming bool
	// hasWarmUpEnded answers cellRequest.waitsForWarmUp.
	hasWarmUpEnded bool
	// isBehind reports that the timeout passed before the owner reached the epoch.
	isBehind bool
	// isCacheValid reports that matrix covers exactly the steps that are not cached.
	isCacheValid bool
}

// derivedView is the cached way to read one summary from a history.
type derivedView struct {
	summary   compiler.Summary
	view      *cell.View
	threshold *compiler.Threshold
}

// readCells serves a cellRequest. It has no errors: whatever the cells cannot
// answer, a rebuild answers or refuses.
func (o *owner) readCells(ctx context.Context, request cellRequest) cellReply {
	if request.waitsForWarmUp {
		return cellReply{hasWarmUpEnded: o.waitWarmUp(ctx, request)}
	}
	source, reply := o.waitReadable(ctx, request)
	if source == nil {
		return reply
	}
	start := time.Now()
	derived := source.getView(request.summary)
	if derived == nil {
		return reply
	}
	if request.summary.Merge == compiler.MergeCount && request.output.Function == cell.OutputValue {
		request.output.Function = cell.OutputCount
	}
	steps, cached := request.steps, request.cached
	isCacheValid := cached.Count > 0 && cached.Count < steps.Count && derived.view.IsSettled(cached.Epoch, steps.Start)
	if isCacheValid {
		steps = steps.Slice(cached.Count, steps.Count)
	}
	result, err := derived.view.Read(request.epoch.Number, steps, request.output, request.maxBytes)
	if err != nil || result == nil {
		return reply
	}
	if derived.threshold != nil {
		for i, point := range result.Values {
			if !derived.threshold.Passes(point) {
				result.Values[i] = matrix.Absent
			}
		}
		result = result.SortRows()
	}
	source.readCount.Add(1)
	source.readCPU.Add(int64(time.Since(start)))
	return cellReply{isWarming: reply.isWarming, matrix: result, isCacheValid: isCacheValid && result.Steps == steps}
}

// waitReadable returns the cells of a summary once they have reached the
// request's epoch, or nil and the reason.
func (o *owner) waitReadable(ctx context.Context, request cellRequest) (*warmCells, cellReply) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.announceEpoch(request.epoch)
	for isFirst := true; ; isFirst = false {
		summary := o.summaries[request.key]
		switch {
		case summary == nil || summary.cells == nil:
			// The owner may not have received the plan yet.
			return nil, cellReply{isWarming: summary == nil || summary.state != StateDemoted}
		case summary.epoch.Number >= request.epoch.Number:
			summary.lastReadAt = time.Now()
			return summary.cells, cellReply{isWarming: summary.isPendingFor(request)}
		case summary.isStalled:
			return nil, cellReply{}
		case isFirst:
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, request.timeout)
			defer cancel()
		}
		if o.waitChange(ctx) != nil {
			return nil, cellReply{isBehind: true}
		}
	}
}

// getView returns the view of a needed summary, or nil if it is not derivable.
func (c *warmCells) getView(needed compiler.Summary) *derivedView {
	fingerprint := needed.Fingerprint()
	if cached, found := c.views.Get(fingerprint); found && cached.summary.Equal(needed) {
		return cached
	}
	derivation, isDerivable := derive(needed, c.placement)
	if !isDerivable {
		return nil
	}
	derived := &derivedView{summary: needed, threshold: derivation.Threshold, view: c.history.NewView(cell.Projection{
		Filter: derivation.Filter, Regroup: derivation.Regroup, Grouping: needed.Grouping, Without: needed.Without,
		K: needed.K, Panes: derivation.Panes,
	})}
	c.views.Put(fingerprint, derived, max(len(needed.Local)+derived.view.MeasureBytes(), minViewBytes))
	return derived
}

func (s *Service) readCellsRemotely(ctx context.Context, owner topology.NodeID, request cellRequest) (cellReply, error) {
	encoder := newRequestEncoder()
	request.encode(encoder)
	data, err := s.peers.call(ctx, owner, readCellsMethod, encoder.Bytes)
	if err != nil {
		return cellReply{}, err
	}
	decoder := wire.NewDecoder(data)
	reply := cellReply{isWarming: decoder.Bool(), hasWarmUpEnded: decoder.Bool(), isBehind: decoder.Bool(), isCacheValid: decoder.Bool(), matrix: DecodeMatrix(decoder)}
	return reply, decoder.Finish()
}

func (s *Service) handleReadCells(ctx context.Context, data []byte) ([]byte, error) {
	decoder := newRequestDecoder(data)
	request := decodeCellRequest(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	reply := s.owner.readCells(ctx, request)
	var encoder wire.Encoder
	encoder.Bool(reply.isWarming)
	encoder.Bool(reply.hasWarmUpEnded)
	encoder.Bool(reply.isBehind)
	encoder.Bool(reply.isCacheValid)
	EncodeMatrix(&encoder, reply.matrix)
	return encoder.Bytes, nil
}

func (r cellRequest) encode(encoder *wire.Encoder) {
	r.key.encode(encoder)
	encoder.Count(r.key.retainedPanes)
	r.summary.Encode(encoder)
	encodeEpoch(encoder, r.epoch)
	cell.EncodeSteps(encoder, r.steps)
	encoder.Byte(byte(r.output.Function))
	encoder.Float64(r.output.Quantile)
	encoder.Varint(r.maxBytes)
	encoder.Varint(int64(r.timeout))
	encoder.Count(r.cached.Count)
	encoder.Uvarint(r.cached.Epoch)
	encoder.Bool(r.waitsForWarmUp)
}

func decodeCellRequest(decoder *wire.Decoder) cellRequest {
	return cellRequest{
		key:     instanceKey{Key: decodeKey(decoder), retainedPanes: int(min(decoder.Uvarint(), math.MaxInt32))},
		summary: compiler.DecodeSummary(decoder), epoch: decodeEpoch(decoder), steps: cell.DecodeSteps(decoder),
		output:   cell.Output{Function: cell.Function(decoder.Byte()), Quantile: decoder.Float64()},
		maxBytes: decoder.Varint(), timeout: time.Duration(decoder.Varint()),
		cached:         CachedSteps{Count: int(min(decoder.Uvarint(), math.MaxInt32)), Epoch: decoder.Uvarint()},
		waitsForWarmUp: decoder.Bool(),
	}
}

func (k Key) encode(encoder *wire.Encoder) {
	encoder.Uint64(uint64(k.Fingerprint))
	encoder.Varint(k.PaneWidth)
}

func decodeKey(decoder *wire.Decoder) Key {
	return Key{Fingerprint: compiler.Fingerprint(decoder.Uint64()), PaneWidth: decoder.Varint()}
}
