package summary

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/operator"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// evaluateMethod evaluates summaries on one node's replicas.
//
//	request = version assignment class(1 byte) epoch epoch(previous) bool(corrections behind) varint(expected bytes) uvarint(n) n*item
//	item    = summary steps steps(corrections) partitions bool(recurring) varint(max bytes) uvarint(n) n*labels
//	reply   = failures varint(retention cutoff) varint(oldest time) uvarint(n) n*result
//	result  = error uint32(size) table 2*( table(removed) table(added) ) varint(CPU) varint(correction CPU) uvarint(series)
const evaluateMethod = "summary.evaluate"

// maxLocalPartitions is the largest read that prefers local replicas to leaders.
const maxLocalPartitions = 4

// largeTableBytes is the size from which a reply's table is merged straight from its bytes.
// Smaller ones are decoded on arrival, in parallel with those of other nodes.
const largeTableBytes = 256 << 10

// errEpochExpired reports a replica that can no longer compute the changes since an epoch.
var errEpochExpired = errid.Define("summary-epoch-expired", errid.Unavailable)

// evaluation is a batch of requests at one epoch.
type evaluation struct {
	class class
	epoch topology.Epoch
	// previous is the epoch that corrections start from. Its number is 0 if no
	// request has CorrectionSteps.
	previous topology.Epoch
	// areCorrectionsBehind passes an owner's signal to the nodes that take writes.
	areCorrectionsBehind bool
	// expectedBytes, unless it is 0, predicts the size of all tables together.
	expectedBytes int64
	requests      []operator.Request
}

// outcome answers an evaluation for some or all partitions.
type outcome struct {
	// results has one element per request.
	results []operator.Result
	// encodedTables is nil or parallel to results. A large table of another node's reply stays
	// encoded here, in place of Result.Table, until it is merged.
	encodedTables [][]byte
	// retentionCutoff is the latest time before which a partition hides samples.
	retentionCutoff int64
	// oldestTime is a lower bound of the timestamps in the partitions.
	oldestTime int64
}

func newOutcome(results []operator.Result) outcome {
	return outcome{results: results, retentionCutoff: math.MinInt64, oldestTime: math.MaxInt64}
}

func (o *outcome) addTimeBounds(retentionCutoff, oldestTime int64) {
	o.retentionCutoff, o.oldestTime = max(o.retentionCutoff, retentionCutoff), min(o.oldestTime, oldestTime)
}

// evaluate returns the merged outcome of all partitions.
func (s *Service) evaluate(ctx context.Context, batch evaluation) outcome {
	merged, missing, err := s.gatherOutcomes(ctx, batch, assignment{partitions: batch.listPartitions()})
	for i, request := range batch.requests {
		total := &merged.results[i]
		if total.Err = cmp.Or(total.Err, err, missing.restrict(request.Partitions).toError()); total.Err != nil {
			total.Table, total.Corrections = nil, cell.Corrections{}
		} else if total.Table == nil {
			total.Table = cell.NewTable(getSpec(request.Summary), request.Steps)
		}
	}
	return merged
}

func getSpec(summary compiler.Summary) cell.Spec {
	return cell.Spec{Merge: summary.Merge, K: summary.K}
}

// listPartitions returns the partitions that any request reads, or nil for all.
func (e evaluation) listPartitions() (partitions []topology.PartitionID) {
	for _, request := range e.requests {
		if request.Partitions == nil {
			return nil
		}
		partitions = append(partitions, request.Partitions...)
	}
	return partitions
}

// errAllFailed ends a fan-out early. It never leaves gatherOutcomes.
var errAllFailed = errors.New("every request has failed")

// gatherOutcomes merges the outcomes of the partitions of scope.
func (s *Service) gatherOutcomes(ctx context.Context, batch evaluation, scope assignment) (outcome, failures, error) {
	merged := newOutcome(make([]operator.Result, len(batch.requests)))
	missing, err := runFanOut(ctx, s, batch.class, scope, &fanOut[outcome]{
		replyBytes: batch.expectedBytes,
		call: func(ctx context.Context, node topology.NodeID, assigned assignment) (outcome, failures, error) {
			if s.peers.isLocal(node) {
				return s.serveEvaluation(ctx, batch, assigned)
			}
			return s.evaluateRemotely(ctx, node, batch, assigned)
		},
		accept: func(part outcome) error {
			merged.addTimeBounds(part.retentionCutoff, part.oldestTime)
			if mergeResults(merged.results, part, batch.requests); !slices.ContainsFunc(merged.results, func(r operator.Result) bool { return r.Err == nil }) {
				return errAllFailed
			}
			return nil
		},
	})
	if errors.Is(err, errAllFailed) {
		err = nil
	}
	return merged, missing, err
}

// serveEvaluation answers an assignment from this node's replicas or, as a relay, from other nodes.
func (s *Service) serveEvaluation(ctx context.Context, batch evaluation, assigned assignment) (outcome, failures, error) {
	if assigned.relayLevel == 0 {
		return s.coalescer.evaluateShared(ctx, batch, assigned)
	}
	return s.gatherOutcomes(ctx, batch, assigned)
}

// listPartitions returns the partitions that hold the given values of the
// partition label, or nil, which means all, if there are no values.
func listPartitions(cluster *topology.Map, pinnedValues []string) (partitions []topology.PartitionID) {
	for _, value := range pinnedValues {
		partitions = append(partitions, cluster.PartitionOfInstance([]byte(value)))
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

func mergeResults(totals []operator.Result, part outcome, requests []operator.Request) {
	if slices.ContainsFunc(part.encodedTables, func(encoded []byte) bool { return encoded != nil }) {
		runParallel(len(totals), maxConcurrentCommits, func(i int) { mergeEncodedTable(&totals[i], part.encodedTables[i]) })
	}
	for i := range totals {
		mergeResult(&totals[i], part.results[i], requests[i].MaxBytes)
	}
}

func mergeEncodedTable(total *operator.Result, encoded []byte) {
	if encoded != nil && total.Err == nil {
		start, decoder := time.Now(), wire.NewDecoder(encoded)
		total.Table = cell.MergeEncoded(total.Table, decoder)
		total.CPU, total.Err = total.CPU+time.Since(start), decoder.Finish()
	}
}

func mergeResult(total *operator.Result, part operator.Result, maxBytes int64) {
	total.CPU += part.CPU
	total.CorrectionCPU += part.CorrectionCPU
	total.SeriesCount += part.SeriesCount
	if total.Err = cmp.Or(total.Err, part.Err); total.Err != nil {
		return
	}
	start := time.Now()
	total.Table = cell.MergeTables(total.Table, part.Table)
	total.CPU += time.Since(start)
	total.Corrections.Merge(part.Corrections)
	if total.Table != nil && int64(total.Table.Bytes()) > maxBytes {
		total.Table, total.Err = nil, errOverAllowance
	}
}

// replicaReaders are the open readers of one assignment.
type replicaReaders struct {
	partitions []operator.Partition
	failures   failures
	release    func()
}

// openReaders admits a request and opens the assigned partitions at epoch and,
// unless its number is 0, at previous.
func (s *Service) openReaders(ctx context.Context, class class, assigned assignment, epoch, previous topology.Epoch) (*replicaReaders, error) {
	release, err := s.serveSlots.acquire(ctx, class, getAdmissionOrder(s.config.View.Map(), class, false))
	if err != nil {
		return nil, err
	}
	readers := &replicaReaders{failures: failures{}, release: release}
	ctx, cancel := context.WithTimeout(ctx, assigned.barrierTimeout)
	defer cancel()
	for _, id := range assigned.partitions {
		partition := operator.Partition{ID: id}
		if partition.Reader, err = s.config.Partitions.OpenReader(ctx, id, epoch); err != nil {
			readers.failures[id] = err
			continue
		}
		if previous.Number != 0 {
			if partition.Previous, err = s.config.Partitions.OpenReader(ctx, id, previous); err != nil {
				partition.Reader.Close()
				readers.failures[id] = errEpochExpired.Errorf("open epoch %d: %w", previous.Number, err)
				continue
			}
		}
		readers.partitions = append(readers.partitions, partition)
	}
	return readers, nil
}

func (r *replicaReaders) close() {
	for _, partition := range r.partitions {
		partition.Reader.Close()
		if partition.Previous != nil {
			partition.Previous.Close()
		}
	}
	r.release()
}

func (s *Service) evaluateLocally(ctx context.Context, batch evaluation, assigned assignment) (outcome, failures, error) {
	if batch.areCorrectionsBehind {
		s.signalCorrectionsBehind()
	}
	readers, err := s.openReaders(ctx, batch.class, assigned, batch.epoch, batch.previous)
	if err != nil {
		return outcome{}, nil, err
	}
	defer readers.close()
	local := newOutcome(s.config.Evaluator.Evaluate(ctx, s.choosePriority(batch.class), readers.partitions, batch.requests))
	for _, partition := range readers.partitions {
		local.addTimeBounds(getEffectiveCutoff(partition), partition.Reader.GetOldestTime())
	}
	for _, result := range local.results {
		// A fault of this replica is not the summary's result.
		if result.Err != nil && isRetryable(result.Err) {
			return outcome{}, nil, result.Err
		}
	}
	return local, readers.failures, nil
}

// getEffectiveCutoff returns the retention cutoff of a partition, or math.MinInt64 if it
// hides no sample of the previous epoch. A cutoff never decreases, so it has then changed no cell.
func getEffectiveCutoff(partition operator.Partition) int64 {
	cutoff := partition.Reader.RetentionCutoff()
	if partition.Previous != nil && partition.Previous.GetOldestTime() >= cutoff {
		return math.MinInt64
	}
	return cutoff
}

func (s *Service) evaluateRemotely(ctx context.Context, node topology.NodeID, batch evaluation, assigned assignment) (outcome, failures, error) {
	encoder := newRequestEncoder()
	assigned.encode(encoder)
	batch.encode(encoder)
	reply, err := s.peers.call(ctx, node, evaluateMethod, encoder.Bytes)
	if err != nil {
		return outcome{}, nil, err
	}
	decoder := wire.NewDecoder(reply)
	failed, remote := decodeFailures(decoder), decodeOutcome(decoder)
	if len(remote.results) != len(batch.requests) {
		decoder.Failf("node %d returned %d results for %d requests", node, len(remote.results), len(batch.requests))
	}
	return remote, failed, decoder.Finish()
}

func (s *Service) handleEvaluate(ctx context.Context, request []byte) ([]byte, error) {
	decoder := newRequestDecoder(request)
	assigned, batch := decodeAssignment(decoder), decodeEvaluation(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	if batch.class == classExpensive {
		defer s.expensiveGate.addRebuild()()
	}
	local, failed, err := s.serveEvaluation(ctx, batch, assigned)
	if err != nil {
		return nil, err
	}
	var encoder wire.Encoder
	failed.encode(&encoder)
	local.encode(&encoder)
	return encoder.Bytes, nil
}

func (e evaluation) encode(encoder *wire.Encoder) {
	encoder.Byte(byte(e.class))
	encodeEpoch(encoder, e.epoch)
	encodeEpoch(encoder, e.previous)
	encoder.Bool(e.areCorrectionsBehind)
	encoder.Varint(e.expectedBytes)
	encodeList(encoder, e.requests, encodeRequest)
}

func decodeEvaluation(decoder *wire.Decoder) evaluation {
	return evaluation{
		class: decodeClass(decoder), epoch: decodeEpoch(decoder), previous: decodeEpoch(decoder),
		areCorrectionsBehind: decoder.Bool(), expectedBytes: decoder.Varint(), requests: decodeList(decoder, decodeRequest),
	}
}

func encodeRequest(encoder *wire.Encoder, request operator.Request) {
	request.Summary.Encode(encoder)
	cell.EncodeSteps(encoder, request.Steps)
	cell.EncodeSteps(encoder, request.CorrectionSteps)
	encodeList(encoder, request.Partitions, encodePartition)
	encoder.Bool(request.Recurring)
	encoder.Varint(request.MaxBytes)
	encodeList(encoder, request.Groups, (*wire.Encoder).Labels)
}

func decodeRequest(decoder *wire.Decoder) operator.Request {
	return operator.Request{
		Summary: compiler.DecodeSummary(decoder), Steps: cell.DecodeSteps(decoder), CorrectionSteps: cell.DecodeSteps(decoder),
		Partitions: decodeList(decoder, decodePartition), Recurring: decoder.Bool(), MaxBytes: decoder.Varint(),
		Groups: decodeLabelSets(decoder),
	}
}

func (o outcome) encode(encoder *wire.Encoder) {
	largeBytes := 0
	for _, result := range o.results {
		if result.Table != nil && result.Table.Bytes() >= largeTableBytes {
			largeBytes += result.Table.Bytes()
		}
	}
	encoder.Bytes = slices.Grow(encoder.Bytes, largeBytes)
	encoder.Varint(o.retentionCutoff)
	encoder.Varint(o.oldestTime)
	encodeList(encoder, o.results, encodeResult)
}

func decodeOutcome(decoder *wire.Decoder) outcome {
	decoded := outcome{retentionCutoff: decoder.Varint(), oldestTime: decoder.Varint()}
	for count := decoder.Count(); count > 0 && decoder.Err() == nil; count-- {
		result, encodedTable := decodeResult(decoder)
		decoded.results, decoded.encodedTables = append(decoded.results, result), append(decoded.encodedTables, encodedTable)
	}
	return decoded
}

func encodeResult(encoder *wire.Encoder, result operator.Result) {
	start := time.Now()
	encodeError(encoder, result.Err)
	encoder.Uint32(0)
	tableStart := len(encoder.Bytes)
	result.Table.Encode(encoder)
	binary.LittleEndian.PutUint32(encoder.Bytes[tableStart-4:], uint32(len(encoder.Bytes)-tableStart))
	result.CPU += time.Since(start)
	result.Corrections.Encode(encoder)
	encoder.Varint(int64(result.CPU))
	encoder.Varint(int64(result.CorrectionCPU))
	encoder.Count(result.SeriesCount)
}

func decodeResult(decoder *wire.Decoder) (result operator.Result, encodedTable []byte) {
	start := time.Now()
	result.Err = decodeError(decoder)
	if size := int(decoder.Uint32()); size >= largeTableBytes {
		encodedTable = decoder.Next(size)
	} else {
		result.Table = cell.DecodeTable(decoder)
	}
	result.CPU = time.Since(start)
	result.Corrections = cell.DecodeCorrections(decoder)
	result.CPU += time.Duration(decoder.Varint())
	result.CorrectionCPU, result.SeriesCount = time.Duration(decoder.Varint()), int(decoder.Uvarint())
	return result, encodedTable
}
