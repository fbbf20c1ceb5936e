package summary

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/changelist"
	"panedb/internal/compiler"
	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
	"panedb/internal/work"
)

// readMethod reads a summary on its owner, which filters, merges and rounds, so that
// only final floats travel.
//
//	request = header summary epoch steps function(1 byte) float64(quantile) bool(unordered) uvarint(held steps)
//	          uvarint(their oldest epoch) uvarint(their newest) varint(max bytes) varint(pending time) bool(may restart) known
//	reply   = error matrix matrix(changed) uvarint(generation) varint(min time) uvarint(rebuilt steps) counts [validity]
//	validity = version(1 byte) bool(known) list uvarint(rewrite epoch) uvarint(stored steps)
const readMethod = "owner.read"

// validityVersion is sent from topology.ClusterVersion4 on.
const validityVersion = 1

// maxConcurrentReads bounds the owner calls of one call of Read.
const maxConcurrentReads = 16

// activeRead is one Read in progress, and its Result so far.
type activeRead struct {
	Read
	*descriptor
	epoch   topology.Epoch
	options ReadOptions
	// isRepeated reports that the summary has been read recently, so its bindings are worth keeping.
	isRepeated bool
	// memory holds the parts of the result while the owner serves the read.
	memory *budget.Reservation
	// admission is not nil while the read has further scans to request.
	admission *admission
	result    Result
	counts    work.Counts
}

func (s *Service) newActiveRead(epoch topology.Epoch, read Read, options ReadOptions) *activeRead {
	options.MaxBytes = cmp.Or(options.MaxBytes, fanout.DefaultMaxBytes)
	// Rules filter and keep their rows by labels.
	read.Output.DefersLabels = read.Output.DefersLabels && !options.Recurring && !options.IsBatch
	d := s.getDescriptor(read.Summary)
	return &activeRead{Read: read, descriptor: d, epoch: epoch, options: options, isRepeated: !options.isOneOff() && d.wasReadRecently() || options.Recurring}
}

// describe returns the Usage of some steps of the read.
func (r *activeRead) describe(steps matrix.Steps) Usage {
	return Usage{
		Source: NewSource(r.summary, chooseGrid(r.Steps)), Steps: steps, MaxAge: r.epoch.Watermark + r.options.PendingTime - steps.Start,
		IsRule: r.options.Recurring, IsIncremental: r.Held.Count > 0, RebuiltSteps: r.result.RebuiltSteps, Work: r.counts,
	}
}

func (r *activeRead) getReadEpoch() readEpoch { return readEpoch{r.epoch, r.options.MayRestart} }

func (o ReadOptions) isOneOff() bool { return o.IsBatch && !o.Recurring }

// Read returns one Result per Read, at epoch.
func (s *Service) Read(ctx context.Context, epoch topology.Epoch, reads []Read, options ReadOptions) []Result {
	if s.config.View.Map() == nil {
		return slices.Repeat([]Result{{Err: fanout.ErrNotJoined}}, len(reads))
	}
	var all, owned, unowned []*activeRead
	for _, read := range reads {
		r := s.newActiveRead(epoch, read, options)
		all = append(all, r)
		switch {
		case read.Steps.Count == 0:
			r.result.Matrix = matrix.New(read.Steps, nil)
		case options.Recurring || options.IsBatch || len(s.rankOwners(r.descriptor, topology.GetStage(ctx))) == 0:
			unowned = append(unowned, r)
		default:
			owned = append(owned, r)
		}
	}
	syncutil.RunParallel(len(owned)+min(len(unowned), 1), maxConcurrentReads, func(i int) {
		if i < len(owned) {
			s.readFromOwner(ctx, owned[i])
			return
		}
		s.readWithoutOwners(ctx, unowned)
		for _, r := range unowned {
			if !options.isOneOff() && !r.IsRevision {
				s.recordRead(r, false)
			}
		}
	})
	results := make([]Result, len(reads))
	for i, r := range all {
		results[i] = r.result
		results[i].Err = s.ExplainDeadline(r.result.Err, r.partitions)
		work.Record(ctx, r.counts)
		if r.result.Err == nil {
			RecordSteps(ctx, StepSources{r.Steps.Count - r.result.StoredSteps - r.result.RebuiltSteps, r.result.StoredSteps, r.result.RebuiltSteps})
		}
	}
	return results
}

// recordRead also reports refused and canceled reads, or an overload would empty the plan.
// A read that restarts counts only once.
func (s *Service) recordRead(r *activeRead, isOwned bool) {
	if errors.Is(r.result.Err, ErrEpochSkipped) {
		return
	}
	r.lastReadTime.Store(time.Now().UnixNano())
	usage := r.describe(r.Steps)
	usage.IsOwned = isOwned
	if r.result.Err == nil {
		s.metrics.countRead(r.Steps.Count, r.result.RebuiltSteps)
	} else {
		usage.RebuiltSteps = 0
	}
	if r.result.Err == nil || fanout.IsTransient(r.result.Err) {
		s.getPolicy().RecordRead(usage)
	}
}

// readFromOwner asks the owners in turn, and rebuilds the read if none answers.
func (s *Service) readFromOwner(ctx context.Context, r *activeRead) {
	for _, owner := range s.rankOwners(r.descriptor, topology.GetStage(ctx)) {
		if s.IsLocal(owner) {
			s.owner.serveRead(ctx, r)
			return
		}
		err := s.readRemotely(ctx, owner, r)
		if err == nil {
			return
		}
		// A canceled or refused read must not become a demand of the next owner, which would duplicate the tiles.
		if ctx.Err() != nil || fanout.IsTransient(err) && !fanout.IsRetryable(err) {
			r.result.Err = cmp.Or(ctx.Err(), err)
			return
		}
	}
	s.rebuildReads(ctx, []*activeRead{r})
}

// readRemotely sets the result of r, unless the call fails.
func (s *Service) readRemotely(ctx context.Context, owner topology.NodeID, r *activeRead) error {
	encoder := fanout.NewRequestEncoder(ctx)
	r.summary.Encode(encoder)
	topology.EncodeEpoch(encoder, r.epoch)
	cell.EncodeSteps(encoder, r.Steps)
	encoder.Byte(byte(r.Output.Function))
	encoder.Float64(r.Output.Quantile)
	encoder.Bool(r.Output.IsUnordered)
	encoder.Count(r.Held.Count)
	encoder.Uvarint(r.Held.Epoch)
	encoder.Uvarint(r.Held.NewestEpoch)
	encoder.Varint(r.options.MaxBytes)
	encoder.Varint(r.options.PendingTime)
	encoder.Bool(r.options.MayRestart)
	receiver := s.NewReceiver(r.summary, owner)
	receiver.EncodeKnownGroups(encoder)
	reply, err := s.CallOwner(ctx, owner, readMethod, encoder.Bytes)
	if err != nil {
		return err
	}
	decoder := wire.NewDecoder(reply)
	result := Result{
		Err: fanout.DecodeError(decoder), Matrix: fanout.DecodeMatrixWith(decoder, receiver.DecodeRows), Changed: fanout.DecodeMatrixWith(decoder, receiver.DecodeRows),
	}
	generation, minTime := decoder.Uvarint(), decoder.Varint()
	result.MinTime, result.RebuiltSteps = minTime, int(decoder.Uvarint())
	counts := work.DecodeCounts(decoder)
	if len(decoder.Rest()) > 0 {
		decoder.Version("validity", validityVersion)
		result.Validity, result.StoredSteps = Validity{decoder.Bool(), changelist.DecodeList(decoder), decoder.Uvarint(), minTime}, int(decoder.Uvarint())
	} else if generation > 0 {
		result.Validity = newCoarseValidity(generation-1, minTime)
	}
	if err := decoder.Finish(); err != nil {
		return err
	}
	if !r.Output.DefersLabels {
		result.Matrix, result.Changed = result.Matrix.ExpandLabels(), result.Changed.ExpandLabels()
	}
	counts.Add(work.Counts{work.Calls: 1, work.BytesSent: int64(len(reply))})
	r.result, r.counts = result, counts
	return nil
}

func decodeRead(decoder *wire.Decoder) (topology.Epoch, Read, ReadOptions) {
	summary, epoch := compiler.DecodeSummary(decoder), topology.DecodeEpoch(decoder)
	read := Read{Summary: summary, Steps: cell.DecodeSteps(decoder), Output: cell.Output{Function: cell.Function(decoder.Byte()), Quantile: decoder.Float64(), IsUnordered: decoder.Bool()}}
	read.Output.DefersLabels = read.Output.IsUnordered
	read.Held = HeldSteps{Count: int(min(decoder.Uvarint(), uint64(read.Steps.Count))), Epoch: decoder.Uvarint(), NewestEpoch: decoder.Uvarint()}
	return epoch, read, ReadOptions{MaxBytes: decoder.Varint(), PendingTime: decoder.Varint(), MayRestart: decoder.Bool()}
}

func (s *Service) handleRead(ctx context.Context, request []byte) ([]byte, error) {
	ctx, decoder := fanout.NewRequestDecoder(ctx, request)
	epoch, read, options := decodeRead(decoder)
	knownGroups := cell.DecodeKnownGroups(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	if s.config.View.Map() == nil {
		return nil, fanout.ErrNotJoined
	}
	r := s.newActiveRead(epoch, read, options)
	s.owner.serveRead(ctx, r)
	if s.tasks.GetContext().Err() != nil {
		return nil, fanout.ErrClosed
	}
	var encoder wire.Encoder
	fanout.EncodeError(&encoder, r.result.Err)
	fanout.EncodeMatrixFor(&encoder, r.result.Matrix, knownGroups)
	fanout.EncodeMatrixFor(&encoder, r.result.Changed, knownGroups)
	encoder.Uvarint(r.result.GetGeneration(epoch))
	encoder.Varint(r.result.MinTime)
	encoder.Count(r.result.RebuiltSteps)
	r.counts.Encode(&encoder)
	if s.config.View.Map().ClusterVersion >= topology.ClusterVersion4 {
		encoder.Byte(validityVersion)
		encoder.Bool(r.result.IsKnown)
		r.result.Changes.Encode(&encoder)
		encoder.Uvarint(r.result.RewriteEpoch)
		encoder.Count(r.result.StoredSteps)
	}
	return encoder.Bytes, nil
}
