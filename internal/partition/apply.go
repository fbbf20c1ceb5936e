package partition

import (
	"sync"

	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/sliceutil"
	"panedb/internal/store"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// applyScratch is the working memory of one write. Replicas share it through a
// pool, which keeps it in the CPU cache.
type applyScratch struct {
	command   writeCommand
	newIDs    []store.SeriesID
	outcomes  []store.Outcome
	producers []store.ProducerID
	progress  []watermark.Write
}

var applyScratchPool = sync.Pool{New: func() any { return new(applyScratch) }}

// Apply implements replica.StateMachine. If the replica has failed, the result
// of every command is an error.
func (r *Replica) Apply(index uint64, command []byte) (result any) {
	if err := r.state.Load().err; err != nil {
		return err
	}
	result = r.applyCommand(index, command)
	if err := r.store.Err(); err != nil {
		r.publishState(r.LastBarrier(), err)
		return err
	}
	return result
}

func (r *Replica) applyCommand(index uint64, command []byte) any {
	decoder := wire.NewDecoder(command)
	decoder.Version("the command", commandVersion)
	switch kind := decoder.Byte(); kind {
	case kindDeletion:
		if err := r.applyDeletion(decoder); err != nil {
			return err
		}
	case kindWrite, kindPairWrite, kindOldPairWrite:
		if result := r.applyWrite(decoder, kind); result != nil {
			return result
		}
	case kindBarrier, kindOldBarrier:
		if decoded := decodeBarrier(decoder, kind); decoder.Finish() == nil {
			r.applyBarrier(decoded)
		}
	case kindMetadata:
		if entries := DecodeMetadataList(decoder); decoder.Finish() == nil {
			r.metadata.addEntries(entries)
		}
	default:
		decoder.Failf("unknown command kind %d", kind)
	}
	if decoder.Err() == nil {
		return nil
	}
	// A newer release may have applied the command, so skipping it could diverge.
	err := ErrUnreadableCommand.Errorf("partition %d, log index %d: %w; upgrade this node", r.id, index, decoder.Err())
	r.logger.Error("The replica stops applying its log", "err", err)
	r.publishState(r.LastBarrier(), err)
	return err
}

// applyWrite returns nil if every sample is saved or the command is malformed.
func (r *Replica) applyWrite(decoder *wire.Decoder, kind byte) *WriteResult {
	scratch := applyScratchPool.Get().(*applyScratch)
	write := &scratch.command
	defer func() {
		clear(write.keys)
		write.histograms = nil
		applyScratchPool.Put(scratch)
	}()
	write.decode(decoder, kind)
	if decoder.Finish() != nil {
		return nil
	}
	if len(write.keys) > 0 {
		r.createSeries(scratch)
	}
	scratch.outcomes = sliceutil.Resize(scratch.outcomes, len(write.values))
	clear(scratch.outcomes)
	scratch.producers = sliceutil.Resize(scratch.producers, len(write.references))
	r.store.FindProducers(write.references, scratch.producers)
	if len(write.senders) > 0 {
		r.elections.classifySamples(write, scratch.producers, scratch.outcomes)
	}
	r.appendSamples(write, scratch.outcomes)
	if write.flags&store.Imported == 0 {
		r.active.observeWrite(write, scratch.outcomes)
	}
	r.appliedSamples.Add(uint64(len(write.values)))
	// Recorded points say nothing about the progress of a producer.
	if write.flags&store.BypassLateness == 0 {
		r.observeProgress(scratch)
	}
	return r.summarizeOutcomes(write, scratch.outcomes)
}

// createSeries creates the series of the keys, and turns references into IDs.
func (r *Replica) createSeries(scratch *applyScratch) {
	write := &scratch.command
	scratch.newIDs = sliceutil.Resize(scratch.newIDs, len(write.keys))
	r.store.CreateSeriesBatch(write.keys, scratch.newIDs)
	keyCount := uint32(len(write.keys))
	for index, reference := range write.references {
		if reference < keyCount {
			write.references[index] = scratch.newIDs[reference]
		} else {
			write.references[index] = reference - keyCount
		}
	}
}

// appendSamples appends in the order of the command, so that the first of two
// samples with one series and timestamp stays. It skips those that are deduplicated.
func (r *Replica) appendSamples(write *writeCommand, outcomes []store.Outcome) {
	start := 0
	appendFloats := func(end int) {
		if start < end {
			r.store.AppendBatch(write.timestamps[start:end], write.references[start:end], write.values[start:end],
				outcomes[start:end], write.flags)
		}
		start = end + 1
	}
	for index := range max(len(write.histograms), len(write.senders)) {
		if outcomes[index] == contested {
			appendFloats(index)
			start = index
			if !r.elections.resolveContest(r.store, write, index) {
				outcomes[index] = deduplicated
			}
		}
		if outcomes[index] == deduplicated {
			appendFloats(index)
		} else if write.isHistogram(index) {
			appendFloats(index)
			outcomes[index] = r.store.AppendHistogram(write.references[index], write.timestamps[index], write.histograms[index], write.flags)
		}
	}
	appendFloats(len(outcomes))
}

// observeProgress reports each run of saved or too-late samples with one producer and timestamp.
func (r *Replica) observeProgress(scratch *applyScratch) {
	write, runs := &scratch.command, scratch.progress[:0]
	var run watermark.Write
	for index, id := range write.references {
		isRefused := scratch.outcomes[index] == store.TooLate
		if scratch.outcomes[index] != store.Saved && !isRefused {
			continue
		}
		producer, timestamp := scratch.producers[index], write.timestamps[index]
		if run.Samples == 0 || producer != run.Producer || timestamp != run.Timestamp || isRefused != run.IsRefused {
			if run.Samples > 0 {
				runs = append(runs, run)
			}
			run = watermark.Write{Producer: producer, Series: id, Timestamp: timestamp, IsRefused: isRefused}
		}
		run.Samples++
		if write.isStaleMarker(index) {
			run.StaleMarkers++
		}
	}
	if run.Samples == 0 {
		return
	}
	scratch.progress = append(runs, run)
	r.producers.Observe(watermark.MonotonicNow(), scratch.progress)
	currentWatermark := r.LastBarrier().Watermark
	for _, run := range scratch.progress {
		if run.Timestamp <= currentWatermark && !run.IsRefused {
			r.lateSamples.Add(uint64(run.Samples))
		}
	}
}

func (w *writeCommand) isHistogram(index int) bool {
	return len(w.histograms) > 0 && w.histograms[index] != nil
}

func (w *writeCommand) isStaleMarker(index int) bool {
	if w.isHistogram(index) {
		return value.IsStaleNaN(w.histograms[index].Sum)
	}
	return value.IsStaleNaN(w.values[index])
}

func (r *Replica) summarizeOutcomes(write *writeCommand, outcomes []store.Outcome) *WriteResult {
	var result *WriteResult
	for index, outcome := range outcomes {
		if outcome == store.Saved || outcome == store.Duplicate {
			continue
		}
		if result == nil {
			result = &WriteResult{Watermark: r.LastBarrier().Watermark, Lateness: r.GetLateness()}
		}
		switch outcome {
		case deduplicated:
			result.Deduplicated++
		case store.Conflict:
			result.Conflict.addSample(index, write.isHistogram(index))
		case store.TooLate:
			result.TooLate.addSample(index, write.isHistogram(index))
		default:
			result.Retry.addSample(index, write.isHistogram(index))
		}
	}
	return result
}
