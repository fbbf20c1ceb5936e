package partition

import (
	"cmp"

	"panedb/internal/partition/pair"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// SenderID is a hash of the replica labels of a sample, or 0 if it had none.
type SenderID = pair.SenderID

// FromArchive is a flag of the Samples of an import or a restore; see pair.Tracker.ClassifyImportedRun.
const FromArchive store.Flags = 1 << 6

var outcomesByVerdict = [...]store.Outcome{pair.Saved: store.Saved, pair.Deduplicated: deduplicated, pair.Ambiguous: ambiguous, pair.Contested: contested}

func (w *writeCommand) getSender(index int) SenderID {
	if len(w.senders) == 0 {
		return 0
	}
	return w.senders[index]
}

// loadSample sets all fields but Producer.
func (w *writeCommand) loadSample(sample *pair.Sample, index int) {
	sample.Series, sample.Sender = w.references[index], w.getSender(index)
	sample.Timestamp, sample.Value, sample.IsMarker = w.timestamps[index], w.values[index], w.isStaleMarker(index)
	sample.Delta, sample.ReplicaDeltas = w.getDeltaTag(index), w.replicaDeltas
	if sample.Delta != 0 {
		sample.DeltaCheck = w.newDeltaRecord(index).Check
	}
	if len(w.histograms) > 0 {
		sample.Histogram = w.histograms[index]
	}
}

func (a *appender) electSample(index int) {
	if w := a.write; !w.isHistogram(index) && w.getDeltaTag(index) == 0 {
		if verdict, isRepeated := a.replica.pairs.RepeatTransition(&a.transition, w.references[index], w.senders[index], w.timestamps[index], w.values[index]); isRepeated {
			a.outcomes[index] = outcomesByVerdict[verdict]
			return
		}
	}
	sample := pair.Sample{Producer: a.producers[index]}
	a.write.loadSample(&sample, index)
	a.outcomes[index] = outcomesByVerdict[a.replica.pairs.ElectAndRecord(&a.transition, &sample, func() { a.appendFloatsBefore(index) })]
	if sample.Delta != 0 {
		a.write.deltas[index] = sample.Delta
	}
}

// deduplicateImportedRun handles the ascending samples of one series and sender from start on, and returns their end.
func (a *appender) deduplicateImportedRun(start int) (end int) {
	write := a.write
	id, sender := write.references[start], write.getSender(start)
	end = start + 1
	for end < len(write.references) && write.references[end] == id && write.getSender(end) == sender && write.timestamps[end] > write.timestamps[end-1] {
		end++
	}
	flush := func() { a.appendFloatsBefore(start) }
	a.recordArchivedValuesBefore(start)
	run := pair.ImportedRun{
		Series: id, Sender: sender, IsRestore: write.isRestore, MayInterleave: write.mayInterleave, IsWhole: write.hasWholeRuns,
		HasVersion8: a.replica.hasVersion8, Timestamps: write.timestamps[start:end],
	}
	skipped, refused := a.replica.pairs.ClassifyImportedRun(&run, flush)
	for _, offset := range skipped {
		a.outcomes[start+offset] = deduplicated
	}
	for _, offset := range refused {
		a.outcomes[start+offset] = cmp.Or(a.outcomes[start+offset], ambiguous)
	}
	for index := start + 1; index < end && write.isRestore && a.replica.hasVersion4; index++ {
		if !write.isStaleMarker(index-1) && !write.isStaleMarker(index) {
			a.replica.pairs.RefuteMarkersBetween(id, write.timestamps[index-1], write.timestamps[index], flush)
		}
	}
	return end
}

// observeArchivedValues follows the last append of an import or a restore.
func (a *appender) observeArchivedValues() {
	a.recordArchivedValuesBefore(len(a.outcomes))
	for index, sender := range a.write.senders {
		if a.isSavedSenderValue(index) {
			a.replica.pairs.ObserveArchivedValue(a.write.references[index], sender, a.write.timestamps[index])
		}
	}
}

// recordArchivedValuesBefore lets a run know the senders of the earlier runs of its write.
func (a *appender) recordArchivedValuesBefore(end int) {
	if !a.replica.hasVersion6 || len(a.write.senders) == 0 {
		return
	}
	for a.appendFloatsBefore(end); a.recordedEnd < end; a.recordedEnd++ {
		if index := a.recordedEnd; a.isSavedSenderValue(index) {
			a.replica.pairs.RecordArchivedValue(a.write.references[index], a.write.senders[index], a.write.timestamps[index])
		}
	}
}

func (a *appender) isSavedSenderValue(index int) bool {
	return a.write.senders[index] != 0 && a.outcomes[index] == store.Saved && !a.write.isStaleMarker(index)
}

// FindSenders returns, for each of ids, the sender of its recent samples, pair.SeveralSenders, or 0.
func (r *Replica) FindSenders(ids []store.SeriesID) []SenderID {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	senders := make([]SenderID, len(ids))
	for index, id := range ids {
		senders[index] = r.pairs.FindSender(id)
	}
	return senders
}

func newWriteCommand(samples []pair.Sample) (w writeCommand) {
	for _, sample := range samples {
		w.references, w.timestamps = append(w.references, sample.Series), append(w.timestamps, sample.Timestamp)
		w.values, w.histograms = append(w.values, sample.Value), append(w.histograms, sample.Histogram)
	}
	return w
}

// saveDueSamples applies the due samples of Replica.pairs, which need no further election.
func (r *Replica) saveDueSamples() {
	if due := r.pairs.TakeDueSamples(); len(due) > 0 {
		r.saveSamples(&applyScratch{command: newWriteCommand(due)})
	}
	if due := r.pairs.TakeDueDeltas(); len(due) > 0 {
		write := newDeltaCommand(due)
		write.isElected, write.mergesStreams = true, r.hasVersion8
		r.saveSamples(&applyScratch{command: write})
	}
}

// newDeltaCommand is newWriteCommand for deltas with senders.
func newDeltaCommand(samples []pair.Sample) writeCommand {
	w := newWriteCommand(samples)
	w.flags, w.replicaDeltas = UsesVersion3, topology.IndependentDeltas
	for _, sample := range samples {
		w.deltas, w.senders = append(w.deltas, sample.Delta), append(w.senders, sample.Sender)
	}
	return w
}

// decodeHeldSamples reads a write command, and passes each of its samples to restore.
func decodeHeldSamples(decoder *wire.Decoder, restore func(*pair.Sample)) {
	var held writeCommand
	held.decode(decoder, decodeCommandHeader(decoder))
	for index := range held.values {
		var sample pair.Sample
		held.loadSample(&sample, index)
		restore(&sample)
	}
}

// pairSection is the manifestSection of Replica.pairs.
type pairSection struct{ replica *Replica }

func (s pairSection) isEmpty() bool                { return !s.replica.pairs.IsStarted() }
func (s pairSection) encode(encoder *wire.Encoder) { s.replica.pairs.Encode(encoder) }
func (s pairSection) decode(decoder *wire.Decoder) { s.replica.pairs.Decode(decoder) }

// pairSection3 has the state that topology.ClusterVersion3 adds. It ends with the held values, as a write.
type pairSection3 struct{ replica *Replica }

func (s pairSection3) isEmpty() bool { return !s.replica.hasVersion3 || !s.replica.pairs.IsStarted() }

func (s pairSection3) encode(encoder *wire.Encoder) {
	s.replica.pairs.EncodeVersion3(encoder)
	held := newWriteCommand(s.replica.pairs.ListHeldValues())
	encoder.Bytes = held.appendTo(encoder.Bytes)
}

func (s pairSection3) decode(decoder *wire.Decoder) {
	s.replica.pairs.DecodeVersion3(decoder)
	decodeHeldSamples(decoder, s.replica.pairs.RestoreHeldValue)
}

type pastSenderSection struct{ table *pair.PastSenders }

func (s pastSenderSection) isEmpty() bool                { return s.table.IsEmpty() }
func (s pastSenderSection) encode(encoder *wire.Encoder) { s.table.Encode(encoder) }
func (s pastSenderSection) decode(decoder *wire.Decoder) { s.table.Decode(decoder) }

// heldDeltaSection has the held deltas, as a write.
type heldDeltaSection struct{ pairs *pair.Tracker }

func (s heldDeltaSection) isEmpty() bool { return len(s.pairs.ListHeldDeltas()) == 0 }

func (s heldDeltaSection) encode(encoder *wire.Encoder) {
	held := newDeltaCommand(s.pairs.ListHeldDeltas())
	encoder.Bytes = held.appendTo(encoder.Bytes)
}

func (s heldDeltaSection) decode(decoder *wire.Decoder) {
	decodeHeldSamples(decoder, s.pairs.RestoreHeldDelta)
}
