package partition

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/sliceutil"
	"panedb/internal/store"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// The outcomes of samples that do not reach the store.
const (
	deduplicated = ^store.Outcome(iota)
	collided     // see WriteResult.Collision
	ambiguous    // see WriteResult.Ambiguous
	contested    // see pair.Contested
	summed       // until the pendingSum is saved
)

// applyScratch is the working memory of applyWrites. Replicas share it through a
// pool, which keeps it in the CPU cache.
type applyScratch struct {
	command           writeCommand
	ends              []int   // the sample count after each command
	newestTimestamps  []int64 // of each key
	newIDs, lowestIDs []store.SeriesID
	idWords           []store.IDWord // of command.references
	outcomes          []store.Outcome
	producers         []store.ProducerID
	progress          []watermark.Write
	// recordedIndexes are the deltas with new records, and redundantIndexes those that another sender has delivered.
	recordedIndexes, redundantIndexes []int
}

var applyScratchPool = sync.Pool{New: func() any { return new(applyScratch) }}

// maxCombinedBytes of commands are applied together, which keeps their columns in the CPU cache.
// Producer progress counts such groups, so the value must be equal on all replicas.
const maxCombinedBytes = 16 << 10

// Apply implements replica.StateMachine. If the replica has failed, the result of every command is
// an error. A batch that mixes hosts gives each partition a few samples, so consecutive writes are
// combined to overlap their cache misses.
func (r *Replica) Apply(index uint64, commands [][]byte, results []any) {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	for len(commands) > 0 {
		count := countCombinableCommands(commands)
		if err := r.applyUnlessFailed(index, commands[:count], results); err != nil {
			for position := range results {
				results[position] = err
			}
			return
		}
		commands, results = commands[count:], results[count:]
	}
}

// countCombinableCommands returns the number of leading writes with equal conditions, flags and options
// and no senders, or 1.
func countCombinableCommands(commands [][]byte) int {
	start := getConditionLength(commands[0])
	prefixLength := commandHeaderLength + 1 // through the flags
	switch header := commands[0][start:]; {
	case len(header) <= prefixLength || header[0] != commandVersion:
		return 1
	case header[1] == kindWrite3 && writeOptions(header[prefixLength])&holdsSenders == 0:
		prefixLength++
	case header[1] != kindWrite:
		return 1
	}
	count, prefix := 0, commands[0][:start+prefixLength]
	for size := 0; count < len(commands) && size < maxCombinedBytes && bytes.HasPrefix(commands[count], prefix); count++ {
		size += len(commands[count])
	}
	return count
}

// applyUnlessFailed returns the failure of the replica, if any.
func (r *Replica) applyUnlessFailed(index uint64, commands [][]byte, results []any) error {
	if err := r.state.Load().err; err != nil {
		return err
	}
	err := r.applyCommands(commands, results)
	r.chargeMemory()
	if err == nil {
		err = r.store.Err()
	} else {
		// A newer release may have applied the command, so skipping it could diverge.
		err = ErrUnreadableCommand.Errorf("partition %d, log index %d: %w; upgrade this node", r.id, index, err)
		r.logger.Error("The replica stops applying its log", "err", err)
	}
	if err != nil {
		r.publishState(r.LastBarrier(), err)
	}
	return err
}

// applyCommands applies combinable commands. It returns an error if one is malformed.
func (r *Replica) applyCommands(commands [][]byte, results []any) error {
	decoder := wire.NewDecoder(commands[0])
	kind := decodeCommandHeader(decoder)
	if kind >= firstVersion3Kind {
		r.hasVersion3, r.pairs.HasVersion3 = true, true
		r.store.EnableWideIDs()
	}
	switch kind {
	case kindWrite3, kindWrite, kindSenderWrite, kindLegacyPairWrite, kindLegacyDoublingPairWrite:
		return r.applyWrites(commands, results)
	case kindConditional:
		return r.applyConditional(decoder, commands, results)
	case kindDeletion:
		r.applyDeletion(decoder)
	case kindDeletionBegin:
		r.applyDeletionBegin(decoder)
	case kindDeletionBatch:
		if partialIndexes := r.applyDeletionBatch(decoder); len(partialIndexes) > 0 {
			results[0] = partialIndexes
		}
	case kindClock:
		r.applyClock(decoder)
	case kindDeletionFinish:
		r.applyDeletionFinish(decoder)
	case kindDeletionSweep:
		r.applyDeletionSweep(decoder)
	case kindStateRestore:
		r.applyStateRestore(decoder)
	case kindWriteFence:
		r.applyWriteFence(decoder)
	case kindBarrier3, kindBarrier2, kindLegacyBarrier, kindLegacyShortBarrier:
		if decoded := decodeBarrier(decoder, kind); decoder.Finish() == nil {
			r.applyBarrier(decoded)
		}
	case kindAlertState:
		results[0] = r.alerts.apply(decoder)
	case kindRegister:
		results[0] = r.registries.apply(decoder, r.GetOldestAcceptedTime())
	case kindMetadata7, kindMetadata3, kindMetadata2, kindLegacyMetadata:
		if entries := DecodeMetadataList(decoder); decoder.Finish() == nil {
			r.metadata.addEntries(entries, kind)
		}
	default:
		decoder.Failf("unknown command kind %d", kind)
	}
	return decoder.Err()
}

// applyWrites sets the result of each write of which a sample is not saved.
func (r *Replica) applyWrites(commands [][]byte, results []any) error {
	scratch := applyScratchPool.Get().(*applyScratch)
	write := &scratch.command
	defer func() {
		write.reset()
		applyScratchPool.Put(scratch)
	}()
	firstNewID := r.store.GetNextSeriesID()
	if err := r.decodeWrites(scratch, commands); err != nil {
		return err
	}
	if len(write.senders) > 0 {
		if write.kind >= kindSenderWrite && !r.pairs.IsStarted() {
			r.pairs.Start()
		}
		if r.pairs.IsStarted() {
			r.pairs.ObserveNewSeries(firstNewID, write.references, write.senders, write.flags&FromArchive != 0)
		}
	}
	r.saveSamples(scratch)
	r.saveDueSamples()
	r.pairs.EvictIdleElections()
	start := 0
	for position, end := range scratch.ends {
		outcomes := scratch.outcomes[start:end]
		if result := summarizeOutcomes(outcomes, write.histograms[min(start, len(write.histograms)):], write.kind == kindWrite3); result != nil {
			result.Watermark, result.Lateness, result.Outcomes = r.LastBarrier().Watermark, r.GetLateness(), slices.Clone(outcomes)
			results[position] = result
		}
		start = end
	}
	return nil
}

// saveSamples applies scratch.command, whose references are series IDs, and sets scratch.outcomes.
func (r *Replica) saveSamples(scratch *applyScratch) {
	write := &scratch.command
	scratch.outcomes = sliceutil.Resize(scratch.outcomes, len(write.values))
	clear(scratch.outcomes)
	scratch.producers = sliceutil.Resize(scratch.producers, len(write.references))
	r.prefetchSeries(scratch)
	r.store.FindProducers(write.references, scratch.producers)
	r.instruments.refuseCollisions(write, scratch.outcomes, r.GetOldestAcceptedTime())
	r.refuseStreamCollisions(scratch)
	r.appendSamples(scratch)
	r.keepWrittenSamples(write, scratch.outcomes)
	hasStaleMarkers := write.mayHaveStaleMarkers()
	if write.flags&store.Imported == 0 {
		r.active.observeWrite(scratch, hasStaleMarkers, &r.pairs)
	}
	r.appliedSamples.Add(uint64(len(write.values)))
	// Recorded points say nothing about the progress of a producer.
	if write.flags&store.BypassLateness == 0 {
		r.observeProgress(scratch, hasStaleMarkers)
	}
	if hasStaleMarkers {
		r.acceptRepeatedMarkers(write, scratch.outcomes)
	}
}

// acceptRepeatedMarkers makes a stale marker a duplicate of a stored one of the other type: Prometheus stores a histogram where it forwards a float.
// It follows every change of the replica, so that only the result of the write differs from that of an earlier release.
func (r *Replica) acceptRepeatedMarkers(write *writeCommand, outcomes []store.Outcome) {
	for index, outcome := range outcomes {
		if timestamp := write.timestamps[index]; outcome == store.Conflict && write.isStaleMarker(index) && len(r.store.ListStaleMarkers(write.references[index], timestamp, timestamp)) > 0 {
			outcomes[index] = store.Duplicate
		}
	}
}

// prefetchSeries sets scratch.idWords, and overlaps the cache misses of the first series of each.
func (r *Replica) prefetchSeries(scratch *applyScratch) {
	scratch.idWords, scratch.lowestIDs = store.ListIDWords(scratch.idWords, scratch.command.references), scratch.lowestIDs[:0]
	for _, word := range scratch.idWords {
		scratch.lowestIDs = append(scratch.lowestIDs, word.GetLowestID())
	}
	r.active.prefetchWords(scratch.idWords)
	r.store.PrefetchCells(scratch.lowestIDs)
	r.store.FindProducers(scratch.lowestIDs, scratch.producers)
}

// decodeWrites concatenates the samples of commands in scratch, and creates their series.
func (r *Replica) decodeWrites(scratch *applyScratch, commands [][]byte) error {
	write := &scratch.command
	scratch.ends = scratch.ends[:0]
	for _, command := range commands {
		decoder, start := wire.NewDecoder(command), len(write.values)
		write.decode(decoder, decodeCommandHeader(decoder))
		if err := decoder.Finish(); err != nil {
			return err
		}
		if len(write.keys) > 0 {
			r.createSeries(scratch, write.references[start:], write.timestamps[start:])
		}
		scratch.ends = append(scratch.ends, len(write.values))
	}
	return nil
}

// createSeries creates the series of the last command's keys, and turns its references into IDs.
func (r *Replica) createSeries(scratch *applyScratch, references []store.SeriesID, timestamps []int64) {
	keys := scratch.command.keys
	scratch.newIDs = sliceutil.Resize(scratch.newIDs, len(keys))
	keyCount := uint64(len(keys))
	newest := sliceutil.Resize(scratch.newestTimestamps, len(keys))
	scratch.newestTimestamps = newest
	for index := range newest {
		newest[index] = math.MinInt64
	}
	for index, reference := range references {
		if reference < keyCount {
			newest[reference] = max(newest[reference], timestamps[index])
		}
	}
	r.store.CreateSeriesForSamples(keys, newest, scratch.command.flags, scratch.newIDs)
	for index, reference := range references {
		if reference < keyCount {
			references[index] = scratch.newIDs[reference]
		} else {
			references[index] = reference - keyCount
		}
	}
}

// observeProgress reports each run of saved or too-late samples with one producer and timestamp.
func (r *Replica) observeProgress(scratch *applyScratch, hasStaleMarkers bool) {
	write, outcomes := &scratch.command, scratch.outcomes
	producers, timestamps := scratch.producers[:len(outcomes)], write.timestamps[:len(outcomes)]
	scratch.progress = scratch.progress[:0]
	currentWatermark := r.LastBarrier().Watermark
	for start, end := 0, 1; start < len(outcomes); start, end = end, end+1 {
		outcome, producer, timestamp := outcomes[start], producers[start], timestamps[start]
		for end < len(outcomes) && outcomes[end] == outcome && producers[end] == producer && timestamps[end] == timestamp {
			end++
		}
		// An import or a restore waits for the watermark to reach its newest samples. They
		// may be a standby's, or an interrupted run may have saved them without progress.
		isAwaited := write.flags&FromArchive != 0 && (outcome == deduplicated || outcome == store.Duplicate && timestamp > currentWatermark)
		if outcome != store.Saved && outcome != store.TooLate && !isAwaited {
			continue
		}
		var staleMarkerCount uint32
		for index := start; hasStaleMarkers && index < end; index++ {
			if write.isStaleMarker(index) {
				staleMarkerCount++
			}
		}
		scratch.progress = append(scratch.progress, watermark.Write{
			Producer: producer, Series: write.references[start], Timestamp: timestamp,
			IsRefused: outcome == store.TooLate, Samples: uint32(end - start), StaleMarkers: staleMarkerCount,
		})
	}
	r.producers.Observe(watermark.MonotonicNow(), scratch.progress)
	r.publishProducerCount(r.producers.CountProducers())
	for _, run := range scratch.progress {
		if run.Timestamp <= currentWatermark && !run.IsRefused {
			r.lateSamples.Add(uint64(run.Samples))
		}
	}
}

func (w *writeCommand) isHistogram(index int) bool {
	return len(w.histograms) > 0 && w.histograms[index] != nil
}

func (w *writeCommand) mayHaveStaleMarkers() bool {
	for _, sample := range w.values {
		if value.IsStaleNaN(sample) {
			return true
		}
	}
	return len(w.histograms) > 0
}

func (w *writeCommand) isStaleMarker(index int) bool {
	if w.isHistogram(index) {
		return value.IsStaleNaN(w.histograms[index].Sum)
	}
	return value.IsStaleNaN(w.values[index])
}

func areAllSaved(outcomes []store.Outcome) bool {
	// Comparing a slice with its shifted self uses vector instructions.
	bytes := unsafe.Slice((*byte)(unsafe.SliceData(outcomes)), len(outcomes))
	return len(outcomes) == 0 || outcomes[0] == store.Saved && string(bytes[1:]) == string(bytes[:len(bytes)-1])
}

// summarizeOutcomes returns the counts of the result of one write, or nil. histograms is empty, or at least as long as outcomes.
func summarizeOutcomes(outcomes []store.Outcome, histograms []*histogram.FloatHistogram, listsRefused bool) *WriteResult {
	if areAllSaved(outcomes) {
		return nil
	}
	var result *WriteResult
	for index, outcome := range outcomes {
		if outcome == store.Saved || outcome == store.Duplicate {
			continue
		}
		if result == nil {
			result = &WriteResult{}
		}
		if listsRefused && outcome != deduplicated && outcome != store.Retry {
			result.Refused = append(result.Refused, index)
		}
		switch isHistogram := len(histograms) > 0 && histograms[index] != nil; outcome {
		case deduplicated:
			result.Deduplicated++
		case store.Conflict:
			result.Conflict.addSample(index, isHistogram)
		case collided:
			result.Collision.addSample(index, isHistogram)
		case ambiguous:
			result.Ambiguous.addSample(index, isHistogram)
		case store.TooLate:
			result.TooLate.addSample(index, isHistogram)
		default:
			result.Retry.addSample(index, isHistogram)
		}
	}
	return result
}
