package partition

import (
	"panedb/internal/partition/pair"
	"panedb/internal/store"
)

// appender appends the samples of one write in the order of the command, so that the first of two
// samples with one series and timestamp stays. It passes consecutive floats to the store together.
type appender struct {
	*applyScratch
	replica *Replica
	write   *writeCommand
	// nextIndex is the first sample that has been neither appended nor skipped.
	nextIndex int
	// recordedEnd is the last argument of recordArchivedValuesBefore.
	recordedEnd int
	transition  pair.Transition
	sums        sumTable
}

// appendSamples sets the outcomes that are still store.Saved.
func (r *Replica) appendSamples(scratch *applyScratch) {
	write := &scratch.command
	a := appender{applyScratch: scratch, replica: r, write: write}
	scratch.recordedIndexes, scratch.redundantIndexes = scratch.recordedIndexes[:0], scratch.redundantIndexes[:0]
	if write.flags&ReplacesSamples == ReplacesSamples {
		a.replaceSamples()
		return
	}
	if !r.hasVersion3 {
		a.prepareLegacyWrite()
		defer a.trimLegacyDeltas()
	}
	r.store.PreloadSamples(write.references, write.timestamps)
	defer r.store.ReleasePreloadedSamples()
	count, importedRunEnd := max(len(write.histograms), len(write.senders), len(write.deltas), len(write.instruments)), 0
	isImport := (r.pairs.IsStarted() || r.hasVersion6) && write.flags&FromArchive != 0
	mayHaveRestoredDeltas := write.flags&FromArchive != 0 && r.deltas.GetSizeBytes() > 0
	if isImport || mayHaveRestoredDeltas || r.instruments.mayRefuseRestore(write) {
		count = len(a.outcomes)
	}
	r.pairs.PrefetchElections(write.references[:len(write.senders)])
	if write.mergesStreams {
		a.countSummableDeltas()
	}
	if write.mergesStreams && len(write.mergeTags) > 0 {
		a.compareWithFormerDeltas()
	}
	for index, id := range write.references[:count] {
		if write.mergesStreams && len(write.senders) > 0 {
			a.saveSumsOfOtherSender(index)
		}
		if len(write.mergeTags) > 0 && write.getDeltaTag(index) != 0 && write.getSender(index) != 0 {
			a.identifyCopiedDelta(index)
		}
		switch outcome := a.outcomes[index]; {
		case outcome == contested:
			a.resolveContest(index)
		case outcome != store.Saved || id == store.NoSeries:
		case isImport && index == importedRunEnd:
			importedRunEnd = a.deduplicateImportedRun(index)
		case !isImport && !write.isElected && r.pairs.IsStarted() && write.getSender(index) != 0:
			a.electSample(index)
		}
		importedRunEnd = max(importedRunEnd, index+1)
		if r.hasVersion3 && write.getDeltaTag(index) != 0 && a.outcomes[index] == store.Saved && id != store.NoSeries {
			a.placeDelta(index)
		} else if mayHaveRestoredDeltas {
			a.placeRestoredDelta(index)
		}
		if isSkipped := a.outcomes[index] != store.Saved; isSkipped || write.isHistogram(index) {
			a.appendFloatsBefore(index)
			if a.nextIndex++; !isSkipped {
				a.appendSampleAt(index, write.timestamps[index])
			}
		}
	}
	a.appendFloatsBefore(len(a.outcomes))
	a.confirmDeltas()
	if a.saveSums(); r.hasVersion3 {
		a.findMovedDeltas()
	}
	if write.mergesStreams {
		a.acknowledgeExpiredDeltas()
	}
	if r.hasVersion6 {
		a.refuseUnknownLateDeltas()
	}
	if isImport && r.hasVersion3 {
		a.observeArchivedValues()
	}
	r.watchSamples(write, scratch.outcomes)
}

func (a *appender) appendSampleAt(index int, timestamp int64) {
	if write, end := a.write, index+1; write.isHistogram(index) {
		a.outcomes[index] = a.replica.store.AppendHistogram(write.references[index], timestamp, write.histograms[index], write.flags)
	} else {
		a.replica.store.AppendBatch([]int64{timestamp}, write.references[index:end], write.values[index:end], a.outcomes[index:end], write.flags)
	}
}

func (a *appender) appendFloatsBefore(end int) {
	if write, start := a.write, a.nextIndex; start < end {
		a.replica.store.AppendBatch(write.timestamps[start:end], write.references[start:end], write.values[start:end], a.outcomes[start:end], write.flags)
	}
	a.nextIndex = end
}
