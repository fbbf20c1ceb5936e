package summary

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
	"panedb/internal/topology"
	"panedb/internal/wire"
	"panedb/internal/work"
)

// evaluateMethod evaluates summaries on one node's replicas.
//
//	request = header assignment epoch bool(shared) varint(hedge delay) varint(expected bytes)
//	          uvarint(n) n*text(metric) uvarint(n) n*item n*epoch(previous) n*known [keys]
//	item    = summary steps steps(corrections) partitions bool(recurring) bool(may be stale) varint(max bytes) uvarint(n) n*labels
//	reply   = failures bounds uvarint(n) n*result
//	result  = error uint32(size) table 2*( table(removed) table(added) ) steps(stale) counts counts(corrections)
const evaluateMethod = "summary.evaluate"

// maxLocalPartitions is the largest read that prefers local replicas to leaders.
const maxLocalPartitions = 4

// evaluation is a batch of requests at one epoch.
type evaluation struct {
	epoch topology.Epoch
	// isShared marks the main advance of an owner, which a node joins with those of the others.
	isShared bool
	// hedgeDelay is that of fanOut.
	hedgeDelay time.Duration
	// expectedBytes, unless it is 0, predicts the size of all tables together.
	expectedBytes int64
	requests      []operator.Request
	// previous is parallel to requests. It has the epoch that corrections start from, or the epoch 0.
	previous []topology.Epoch
	// metricNames lists, in order, the metrics for epochBounds.changeEpochs.
	metricNames []string
	// knownGroups is parallel to requests if they are from another node.
	knownGroups []cell.KnownGroups
	// onReply, unless it is nil, is called for each accepted reply. It is not sent.
	onReply func()
}

// addRequest sets the summary and the partitions of request, and appends it.
func (e *evaluation) addRequest(d *descriptor, request operator.Request, previous topology.Epoch) {
	request.Summary, request.Partitions = d.summary, d.partitions
	e.requests, e.previous = append(e.requests, request), append(e.previous, previous)
	e.addMetricNames(d.metricNames)
}

func (e *evaluation) addMetricNames(names []string) {
	for _, name := range names {
		if index, found := slices.BinarySearch(e.metricNames, name); !found {
			e.metricNames = slices.Insert(e.metricNames, index, name)
		}
	}
}

// outcome answers an evaluation for some or all partitions.
type outcome struct {
	// results has one element per request.
	results []operator.Result
	// encodedTables is nil or parallel to results. A table of another node's reply stays
	// encoded here, in place of Result.Table, until it is merged.
	encodedTables [][]byte
	// knownGroups is that of the evaluation. receivers is parallel to results on the node that merges them.
	knownGroups []cell.KnownGroups
	receivers   []*cell.Receiver
	epochBounds
}

func (o outcome) getCost() (cost time.Duration) {
	for _, result := range o.results {
		cost += result.Work.GetCost() + result.CorrectionWork.GetCost()
	}
	return cost
}

// evaluate returns the merged outcome of all partitions.
func (s *Service) evaluate(ctx context.Context, batch evaluation) outcome {
	merged, missing, err := s.gatherOutcomes(ctx, batch, assignment{partitions: batch.listPartitions()})
	for i, request := range batch.requests {
		total := &merged.results[i]
		total.Err = cmp.Or(total.Err, err, missing.restrict(request.Partitions).toError())
		if total.Err != nil {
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
	merged, memory := outcome{results: make([]operator.Result, len(batch.requests)), epochBounds: newEpochBounds()}, s.newReservation(ctx)
	defer memory.Close()
	dictionaries := s.dictionaries.listDictionaries(batch.requests)
	missing, err := runFanOut(ctx, s, scope, &fanOut[outcome]{
		replyBytes: batch.expectedBytes, hedgeDelay: batch.hedgeDelay,
		isRecurring: slices.ContainsFunc(batch.requests, func(request operator.Request) bool { return request.Recurring }),
		call: func(ctx context.Context, node topology.NodeID, assigned assignment) (part outcome, failed failures, err error) {
			receivers := newReceivers(dictionaries, node)
			if s.peers.isLocal(node) {
				part, failed, err = s.serveEvaluation(ctx, batch, assigned)
			} else {
				part, failed, err = s.evaluateRemotely(ctx, node, batch, assigned, receivers)
			}
			part.receivers = receivers
			return part, failed, err
		},
		accept: func(part outcome) error {
			if batch.onReply != nil {
				batch.onReply()
			}
			merged.merge(part.epochBounds)
			bytes := mergeResults(merged.results, part, batch.requests)
			if !slices.ContainsFunc(merged.results, func(r operator.Result) bool { return r.Err == nil }) {
				return errAllFailed
			}
			return memory.Grow(max(bytes-memory.GetBytes(), 0))
		},
	})
	if errors.Is(err, errAllFailed) {
		err = nil
	}
	return merged, missing, err
}

// serveEvaluation answers an assignment from this node's replicas or, as a relay, from other nodes.
func (s *Service) serveEvaluation(ctx context.Context, batch evaluation, assigned assignment) (served outcome, failed failures, err error) {
	switch {
	case s.config.View.Map() == nil:
		err = errNotJoined
	case assigned.relayLevel == 0:
		served, failed, err = s.coalescer.evaluateShared(ctx, batch, assigned)
	default:
		served, failed, err = s.gatherOutcomes(ctx, batch, assigned)
	}
	served.knownGroups = batch.knownGroups
	return served, failed, err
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

// mergeResults returns the size of the merged tables.
func mergeResults(totals []operator.Result, part outcome, requests []operator.Request) (bytes int64) {
	runParallel(len(totals), maxConcurrentMerges, func(i int) {
		total, rest := &totals[i], part.results[i]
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
func (o outcome) mergeTable(total *cell.Table, i int) (*cell.Table, error) {
	if o.encodedTables == nil {
		return o.receivers[i].MergeTable(total, o.results[i].Table), nil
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
	total.Table, total.StaleSteps = cell.MergeTables(total.Table, part.Table), uniteSteps(total.StaleSteps, part.StaleSteps)
	total.Corrections.Merge(part.Corrections)
	if total.Table != nil && int64(total.Table.Bytes()) > maxBytes {
		total.Table, total.Err = nil, errOverLimit
	}
}

// uniteSteps is matrix.Steps.Unite for steps that may be empty.
func uniteSteps(a, b matrix.Steps) matrix.Steps {
	switch {
	case a.Count == 0:
		return b
	case b.Count == 0:
		return a
	}
	return a.Unite(b)
}

func (s *Service) evaluateRemotely(ctx context.Context, node topology.NodeID, batch evaluation, assigned assignment, receivers []*cell.Receiver) (outcome, failures, error) {
	encodeBatch := func(encoder *wire.Encoder) { batch.encode(encoder, receivers) }
	return sendAssignment(ctx, s, node, evaluateMethod, assigned, encodeBatch, func(decoder *wire.Decoder) outcome {
		remote := decodeOutcome(decoder)
		if len(remote.results) != len(batch.requests) {
			decoder.Failf("node %d returned %d results for %d requests", node, len(remote.results), len(batch.requests))
		} else if len(remote.results) > 0 {
			remote.results[0].Work[work.Calls]++
		}
		return remote
	})
}

func (e evaluation) encode(encoder *wire.Encoder, receivers []*cell.Receiver) {
	encodeEpoch(encoder, e.epoch)
	encoder.Bool(e.isShared)
	encoder.Varint(int64(e.hedgeDelay))
	encoder.Varint(e.expectedBytes)
	wire.EncodeList(encoder, e.metricNames, (*wire.Encoder).Text)
	wire.EncodeList(encoder, e.requests, encodeRequest)
	for _, previous := range e.previous {
		encodeEpoch(encoder, previous)
	}
	for _, receiver := range receivers {
		receiver.EncodeKnownGroups(encoder)
	}
	encodeKeys(encoder, e.requests)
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

func decodeEvaluation(decoder *wire.Decoder) evaluation {
	batch := evaluation{
		epoch: decodeEpoch(decoder), isShared: decoder.Bool(), hedgeDelay: time.Duration(decoder.Varint()), expectedBytes: decoder.Varint(),
		metricNames: wire.DecodeList(decoder, (*wire.Decoder).Text), requests: wire.DecodeList(decoder, decodeRequest),
	}
	for range batch.requests {
		batch.previous = append(batch.previous, decodeEpoch(decoder))
	}
	for range batch.requests {
		batch.knownGroups = append(batch.knownGroups, cell.DecodeKnownGroups(decoder))
	}
	decodeKeys(decoder, batch.requests)
	return batch
}

func encodeRequest(encoder *wire.Encoder, request operator.Request) {
	request.Summary.Encode(encoder)
	cell.EncodeSteps(encoder, request.Steps)
	cell.EncodeSteps(encoder, request.CorrectionSteps)
	wire.EncodeList(encoder, request.Partitions, encodeID)
	encoder.Bool(request.Recurring)
	encoder.Bool(request.MayReportStale)
	encoder.Varint(request.MaxBytes)
	wire.EncodeList(encoder, request.Groups, cell.EncodeLabels)
}

func decodeRequest(decoder *wire.Decoder) operator.Request {
	return operator.Request{
		Summary: compiler.DecodeSummary(decoder), Steps: cell.DecodeSteps(decoder), CorrectionSteps: cell.DecodeSteps(decoder),
		Partitions: wire.DecodeList(decoder, decodeID[topology.PartitionID]), Recurring: decoder.Bool(), MayReportStale: decoder.Bool(), MaxBytes: decoder.Varint(),
		Groups: wire.DecodeList(decoder, cell.DecodeLabels),
	}
}

func (o outcome) encode(encoder *wire.Encoder) {
	o.epochBounds.encode(encoder)
	encoder.Count(len(o.results))
	for i, result := range o.results {
		encodeResult(encoder, result, o.knownGroups[i])
	}
}

func decodeOutcome(decoder *wire.Decoder) outcome {
	decoded := outcome{epochBounds: decodeEpochBounds(decoder)}
	for count := decoder.Count(); count > 0 && decoder.Err() == nil; count-- {
		result, encodedTable := decodeResult(decoder)
		decoded.results, decoded.encodedTables = append(decoded.results, result), append(decoded.encodedTables, encodedTable)
	}
	return decoded
}

func encodeResult(encoder *wire.Encoder, result operator.Result, knownGroups cell.KnownGroups) {
	encodeError(encoder, result.Err)
	encoder.Uint32(0)
	tableStart := len(encoder.Bytes)
	result.Table.EncodeFor(encoder, knownGroups)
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
	result.Err = decodeError(decoder)
	encodedTable = decoder.Next(int(decoder.Uint32()))
	result.Corrections, result.StaleSteps = cell.DecodeCorrections(decoder), cell.DecodeSteps(decoder)
	result.Work, result.CorrectionWork = work.DecodeCounts(decoder), work.DecodeCounts(decoder)
	return result, encodedTable
}
