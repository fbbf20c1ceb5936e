package fanout

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/panics"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
	"panedb/internal/work"
)

// evaluateMethod evaluates summaries on one node's replicas.
//
//	request = header assignment epoch bool(shared) varint(hedge delay) varint(expected bytes)
//	          uvarint(n) n*text(metric) uvarint(n) n*item n*epoch(previous) n*known [keys]
//	item    = summary steps steps(corrections) partitions bool(recurring) bool(may be stale) varint(max bytes) uvarint(n) n*labels
//	reply   = failures bounds uvarint(n) n*result [changes]
//	result  = error uint32(size) table 2*( table(removed) table(added) ) steps(stale) counts counts(corrections)
const evaluateMethod = "summary.evaluate"

// MaxConcurrentMerges bounds the goroutines that merge the tables of one evaluation.
const MaxConcurrentMerges = 4

// maxLocalPartitions is the largest read that prefers local replicas to leaders.
const maxLocalPartitions = 4

// Evaluation is a batch of requests at one epoch.
type Evaluation struct {
	Epoch topology.Epoch
	// IsShared marks the main advance of an owner, which a node joins with those of the others.
	IsShared bool
	// HedgeDelay is that of fanOut.
	HedgeDelay time.Duration
	// ExpectedBytes, unless it is 0, predicts the size of all tables together.
	ExpectedBytes int64
	Requests      []operator.Request
	// Previous is parallel to requests. It has the epoch that corrections start from, or the epoch 0.
	Previous []topology.Epoch
	// MetricNames lists, in order, the metrics for Bounds.Changes.
	MetricNames []string
	// knownGroups is parallel to requests if they are from another node.
	knownGroups []cell.KnownGroups
	// OnReply, unless it is nil, is called for each accepted reply. It is not sent.
	OnReply func()
}

// AddMetricNames adds names to MetricNames.
func (e *Evaluation) AddMetricNames(names []string) {
	for _, name := range names {
		if index, found := slices.BinarySearch(e.MetricNames, name); !found {
			e.MetricNames = slices.Insert(e.MetricNames, index, name)
		}
	}
}

// Outcome answers an evaluation for some or all partitions.
type Outcome struct {
	// Results has one element per request.
	Results []operator.Result
	// encodedTables is nil or parallel to results. A table of another node's reply stays
	// encoded here, in place of Result.Table, until it is merged.
	encodedTables [][]byte
	// knownGroups is that of the evaluation. receivers is parallel to results on the node that merges them.
	knownGroups []cell.KnownGroups
	receivers   []*cell.Receiver
	Bounds
}

// GetCost returns the cost of all counted work.
func (o Outcome) GetCost() (cost time.Duration) {
	for _, result := range o.Results {
		cost += result.Work.GetCost() + result.CorrectionWork.GetCost()
	}
	return cost
}

// Evaluate returns the merged outcome of all partitions. The table of a request whose previous
// epoch is below Bounds.MinListedEpoch is undefined, unless that is the epoch 0.
func (s *Service) Evaluate(ctx context.Context, batch Evaluation) Outcome {
	merged := s.evaluateOnce(ctx, batch)
	// A node that cannot list the changes since its newest previous epoch computes no steps, for any request.
	repeated, indexes := Evaluation{Epoch: batch.Epoch, HedgeDelay: batch.HedgeDelay, OnReply: batch.OnReply}, []int(nil)
	for i := 0; merged.MinListedEpoch > 0 && i < len(batch.Requests); i++ {
		if request := batch.Requests[i]; batch.Previous[i].Number == 0 && request.Steps.Count > 0 && merged.Results[i].Err == nil {
			repeated.Requests, repeated.Previous, indexes = append(repeated.Requests, request), append(repeated.Previous, topology.Epoch{}), append(indexes, i)
		}
	}
	if len(indexes) > 0 {
		for position, result := range s.evaluateOnce(ctx, repeated).Results {
			merged.Results[indexes[position]] = result
		}
	}
	return merged
}

func (s *Service) evaluateOnce(ctx context.Context, batch Evaluation) Outcome {
	merged, missing, err := s.gatherOutcomes(ctx, batch, assignment{partitions: batch.listPartitions()})
	for i, request := range batch.Requests {
		total := &merged.Results[i]
		total.Err = cmp.Or(total.Err, err, missing.restrict(request.Partitions).toError())
		if total.Err != nil {
			total.Table, total.Corrections = nil, cell.Corrections{}
		} else if total.Table == nil {
			total.Table = cell.NewTable(GetSpec(request.Summary), request.Steps)
		}
	}
	return merged
}

// GetSpec returns the kind of the cells of summary.
func GetSpec(summary compiler.Summary) cell.Spec {
	return cell.Spec{Merge: summary.Merge, K: summary.K}
}

// listPartitions returns the partitions that any request reads, or nil for all.
func (e Evaluation) listPartitions() (partitions []topology.PartitionID) {
	for _, request := range e.Requests {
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
func (s *Service) gatherOutcomes(ctx context.Context, batch Evaluation, scope assignment) (Outcome, failures, error) {
	merged, memory := Outcome{Results: make([]operator.Result, len(batch.Requests)), Bounds: newEpochBounds()}, s.NewReservation(ctx)
	defer memory.Close()
	dictionaries := s.dictionaries.listDictionaries(batch.Requests)
	knownLabelBytes := sumLongLabelBytes(dictionaries)
	missing, err := runFanOut(ctx, s, scope, &fanOut[Outcome]{
		replyBytes: batch.ExpectedBytes, hedgeDelay: batch.HedgeDelay,
		isRecurring: slices.ContainsFunc(batch.Requests, func(request operator.Request) bool { return request.Recurring }),
		call: func(ctx context.Context, node topology.NodeID, assigned assignment) (part Outcome, failed failures, err error) {
			receivers := newReceivers(dictionaries, node)
			if s.peers.isLocal(node) {
				part, failed, err = s.serveEvaluation(ctx, batch, assigned)
			} else {
				part, failed, err = s.evaluateRemotely(ctx, node, batch, assigned, receivers)
			}
			part.receivers = receivers
			return part, failed, err
		},
		accept: func(part Outcome) error {
			if batch.OnReply != nil {
				batch.OnReply()
			}
			merged.merge(part.Bounds)
			bytes := mergeResults(merged.Results, part, batch.Requests)
			if !work.GetOrigin(ctx).IsAdvance {
				bytes += sumLongLabelBytes(dictionaries) - knownLabelBytes
			}
			if !slices.ContainsFunc(merged.Results, func(r operator.Result) bool { return r.Err == nil }) {
				return errAllFailed
			}
			return memory.Grow(max(bytes-memory.GetBytes(), 0))
		},
	})
	s.dictionaries.recordTables(memory.GetBytes())
	if errors.Is(err, errAllFailed) {
		err = nil
	}
	return merged, missing, err
}

// serveEvaluation answers an assignment from this node's replicas or, as a relay, from other nodes.
func (s *Service) serveEvaluation(ctx context.Context, batch Evaluation, assigned assignment) (served Outcome, failed failures, err error) {
	switch {
	case s.config.View.Map() == nil:
		err = ErrNotJoined
	case assigned.relayLevel == 0:
		served, failed, err = s.coalescer.evaluateShared(ctx, batch, assigned)
	default:
		served, failed, err = s.gatherOutcomes(ctx, batch, assigned)
	}
	if err == nil && s.config.View.Map().ClusterVersion < topology.ClusterVersion4 {
		served.convertToLegacy(batch)
	}
	served.knownGroups = batch.knownGroups
	return served, failed, err
}

// ListPartitions returns the partitions that hold the given values of the
// partition label, or nil, which means all, if there are no values.
func ListPartitions(cluster *topology.Map, pinnedValues []string) (partitions []topology.PartitionID) {
	for _, value := range pinnedValues {
		partitions = append(partitions, cluster.PartitionOfInstance([]byte(value)))
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

// mergeResults returns the size of the merged tables.
func mergeResults(totals []operator.Result, part Outcome, requests []operator.Request) (bytes int64) {
	syncutil.RunParallel(len(totals), MaxConcurrentMerges, func(i int) {
		total, rest := &totals[i], part.Results[i]
		err := panics.CatchCall(func() {
			if total.Err == nil && rest.Err == nil && part.receivers[i] != nil {
				total.Table, total.Err = part.mergeTable(total.Table, i)
			}
			rest.Table = nil
			mergeResult(total, rest, requests[i].MaxBytes)
		})
		if err != nil {
			total.Table, total.Err = nil, err
		}
	})
	for _, total := range totals {
		if total.Table != nil {
			bytes += int64(total.Table.Bytes())
		}
	}
	return bytes
}

// mergeTable returns the merge of total and the table of the result with the index i.
func (o Outcome) mergeTable(total *cell.Table, i int) (*cell.Table, error) {
	if o.encodedTables == nil {
		return o.receivers[i].MergeTable(total, o.Results[i].Table), nil
	}
	decoder := wire.NewDecoder(o.encodedTables[i])
	return o.receivers[i].MergeEncoded(total, decoder), decoder.Finish()
}

func mergeResult(total *operator.Result, part operator.Result, maxBytes int64) {
	total.Work.Add(part.Work)
	total.CorrectionWork.Add(part.CorrectionWork)
	total.Err = cmp.Or(total.Err, part.Err)
	if total.Err != nil {
		return
	}
	total.Table, total.StaleSteps = cell.MergeTables(total.Table, part.Table), UniteSteps(total.StaleSteps, part.StaleSteps)
	total.Corrections.Merge(part.Corrections)
	if total.Table != nil && int64(total.Table.Bytes()) > maxBytes {
		total.Table, total.Err = nil, ErrOverLimit
	}
}

// UniteSteps is matrix.Steps.Unite for steps that may be empty.
func UniteSteps(a, b matrix.Steps) matrix.Steps {
	switch {
	case a.Count == 0:
		return b
	case b.Count == 0:
		return a
	}
	return a.Unite(b)
}

func (s *Service) evaluateRemotely(ctx context.Context, node topology.NodeID, batch Evaluation, assigned assignment, receivers []*cell.Receiver) (Outcome, failures, error) {
	encodeBatch := func(encoder *wire.Encoder) { batch.encode(encoder, receivers) }
	return sendAssignment(ctx, s, node, evaluateMethod, assigned, encodeBatch, func(decoder *wire.Decoder) Outcome {
		remote := decodeOutcome(decoder)
		if len(remote.Results) != len(batch.Requests) {
			decoder.Failf("node %d returned %d results for %d requests", node, len(remote.Results), len(batch.Requests))
		} else if len(remote.Results) > 0 {
			remote.Results[0].Work[work.Calls]++
		}
		return remote
	})
}

func (e Evaluation) encode(encoder *wire.Encoder, receivers []*cell.Receiver) {
	EncodeEpoch(encoder, e.Epoch)
	encoder.Bool(e.IsShared)
	encoder.Varint(int64(e.HedgeDelay))
	encoder.Varint(e.ExpectedBytes)
	wire.EncodeList(encoder, e.MetricNames, (*wire.Encoder).Text)
	wire.EncodeList(encoder, e.Requests, encodeRequest)
	for _, previous := range e.Previous {
		EncodeEpoch(encoder, previous)
	}
	for _, receiver := range receivers {
		receiver.EncodeKnownGroups(encoder)
	}
	encodeKeys(encoder, e.Requests)
}

// encodeKeys appends nothing unless a request has Keys, which needs topology.ClusterVersion3. Each distinct set is written once.
//
//	keys = n*( uvarint(number of the set, or 0) [key set, at its first use] )
func encodeKeys(encoder *wire.Encoder, requests []operator.Request) {
	if !slices.ContainsFunc(requests, func(request operator.Request) bool { return request.Keys != nil }) {
		return
	}
	numbers := map[xxh3.Uint128]int{{}: 0}
	for _, request := range requests {
		if number, found := numbers[request.Keys.GetID()]; found {
			encoder.Count(number)
			continue
		}
		number := len(numbers)
		numbers[request.Keys.ID] = number
		encoder.Count(number)
		request.Keys.Encode(encoder)
	}
}

func decodeKeys(decoder *wire.Decoder, requests []operator.Request) {
	sets := []*compiler.KeySet{nil}
	for i, hasKeys := 0, len(decoder.Rest()) > 0; hasKeys && i < len(requests); i++ {
		number := min(decoder.Uvarint(), uint64(len(sets)))
		if number == uint64(len(sets)) {
			sets = append(sets, compiler.DecodeKeySet(decoder))
		}
		requests[i].Keys = sets[number]
	}
}

func decodeEvaluation(decoder *wire.Decoder) Evaluation {
	batch := Evaluation{
		Epoch: DecodeEpoch(decoder), IsShared: decoder.Bool(), HedgeDelay: time.Duration(decoder.Varint()), ExpectedBytes: decoder.Varint(),
		MetricNames: wire.DecodeList(decoder, (*wire.Decoder).Text), Requests: wire.DecodeList(decoder, decodeRequest),
	}
	for range batch.Requests {
		batch.Previous = append(batch.Previous, DecodeEpoch(decoder))
	}
	for range batch.Requests {
		batch.knownGroups = append(batch.knownGroups, cell.DecodeKnownGroups(decoder))
	}
	decodeKeys(decoder, batch.Requests)
	return batch
}

func encodeRequest(encoder *wire.Encoder, request operator.Request) {
	request.Summary.Encode(encoder)
	cell.EncodeSteps(encoder, request.Steps)
	cell.EncodeSteps(encoder, request.CorrectionSteps)
	wire.EncodeList(encoder, request.Partitions, EncodeID)
	encoder.Bool(request.Recurring)
	encoder.Bool(request.MayReportStale)
	encoder.Varint(request.MaxBytes)
	wire.EncodeList(encoder, request.Groups, cell.EncodeLabels)
}

func decodeRequest(decoder *wire.Decoder) operator.Request {
	return operator.Request{
		Summary: compiler.DecodeSummary(decoder), Steps: cell.DecodeSteps(decoder), CorrectionSteps: cell.DecodeSteps(decoder),
		Partitions: wire.DecodeList(decoder, DecodeID[topology.PartitionID]), Recurring: decoder.Bool(), MayReportStale: decoder.Bool(), MaxBytes: decoder.Varint(),
		Groups: wire.DecodeList(decoder, cell.DecodeLabels),
	}
}

func (o Outcome) encode(encoder *wire.Encoder) {
	o.Bounds.encode(encoder)
	encoder.Count(len(o.Results))
	var turn syncutil.Turn
	const resultBytes = 128 // The counts and the steps.
	tables, size := make([]cell.TableEncoding, len(o.Results)), 0
	for i, result := range o.Results {
		turn.YieldIfDue()
		tables[i] = result.Table.PrepareEncoding(o.knownGroups[i])
		size += tables[i].Bytes + result.Corrections.EstimateBytes() + resultBytes
	}
	cell.ReserveBytes(encoder, size)
	for i, result := range o.Results {
		turn.YieldIfDue()
		encodeResult(encoder, result, tables[i])
	}
	o.encodeChanges(encoder)
}

func decodeOutcome(decoder *wire.Decoder) Outcome {
	decoded := Outcome{Bounds: decodeEpochBounds(decoder)}
	for count := decoder.Count(); count > 0 && decoder.Err() == nil; count-- {
		result, encodedTable := decodeResult(decoder)
		decoded.Results, decoded.encodedTables = append(decoded.Results, result), append(decoded.encodedTables, encodedTable)
	}
	decoded.decodeChanges(decoder)
	return decoded
}

func encodeResult(encoder *wire.Encoder, result operator.Result, table cell.TableEncoding) {
	EncodeError(encoder, result.Err)
	encoder.Uint32(0)
	tableStart := len(encoder.Bytes)
	table.Encode(encoder)
	tableEnd := len(encoder.Bytes)
	binary.LittleEndian.PutUint32(encoder.Bytes[tableStart-4:], uint32(tableEnd-tableStart))
	result.Corrections.Encode(encoder)
	result.Work[work.BytesSent] += int64(tableEnd - tableStart)
	result.CorrectionWork[work.BytesSent] += int64(len(encoder.Bytes) - tableEnd)
	cell.EncodeSteps(encoder, result.StaleSteps)
	result.Work.Encode(encoder)
	result.CorrectionWork.Encode(encoder)
}

func decodeResult(decoder *wire.Decoder) (result operator.Result, encodedTable []byte) {
	result.Err = DecodeError(decoder)
	encodedTable = decoder.Next(int(decoder.Uint32()))
	result.Corrections, result.StaleSteps = cell.DecodeCorrections(decoder), cell.DecodeSteps(decoder)
	result.Work, result.CorrectionWork = work.DecodeCounts(decoder), work.DecodeCounts(decoder)
	return result, encodedTable
}
