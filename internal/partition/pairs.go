package partition

import (
	"panedb/internal/partition/pair"
	"panedb/internal/store"
	"panedb/internal/wire"
)

// SenderID is a hash of the replica labels of a sample, or 0 if it had none.
type SenderID = pair.SenderID

// FromArchive is a flag of the Samples of an import or a restore; see pair.Tracker.DeduplicateImportedRun.
const FromArchive store.Flags = 1 << 6

var outcomesByVerdict = [...]store.Outcome{pair.Saved: store.Saved, pair.Deduplicated: deduplicated, pair.Ambiguous: ambiguous, pair.Contested: contested}

func (w *writeCommand) getSender(index int) SenderID {
	if len(w.senders) == 0 {
		return 0
	}
	return w.senders[index]
}

func (a *appender) loadSample(sample *pair.Sample, index int) {
	write := a.write
	sample.Series, sample.Sender, sample.Producer = write.references[index], write.senders[index], a.producers[index]
	sample.Timestamp, sample.Value, sample.IsMarker = write.timestamps[index], write.values[index], write.isStaleMarker(index)
	sample.Delta, sample.ReplicaDeltas = write.getDeltaTag(index), write.replicaDeltas
	if len(write.histograms) > 0 {
		sample.Histogram = write.histograms[index]
	}
}

func (a *appender) electSample(index int) {
	var sample pair.Sample
	a.loadSample(&sample, index)
	a.outcomes[index] = outcomesByVerdict[a.replica.pairs.Elect(&sample, func() { a.appendFloatsBefore(index) })]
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
	for _, offset := range a.replica.pairs.DeduplicateImportedRun(id, sender, write.timestamps[start:end], func() { a.appendFloatsBefore(start) }) {
		a.outcomes[start+offset] = deduplicated
	}
	return end
}

func (w *writeCommand) appendSample(sample pair.Sample) {
	w.references, w.timestamps = append(w.references, sample.Series), append(w.timestamps, sample.Timestamp)
	w.values, w.histograms = append(w.values, sample.Value), append(w.histograms, sample.Histogram)
}

// saveDueSamples applies the due samples of Replica.pairs as a write without senders.
func (r *Replica) saveDueSamples() {
	if due := r.pairs.TakeDueSamples(); len(due) > 0 {
		scratch := new(applyScratch)
		for _, sample := range due {
			scratch.command.appendSample(sample)
		}
		r.saveSamples(scratch)
	}
}

// pairSection is the manifestSection of Replica.pairs.
type pairSection struct{ replica *Replica }

func (s pairSection) isEmpty() bool                { return !s.replica.pairs.IsStarted() }
func (s pairSection) encode(encoder *wire.Encoder) { s.replica.pairs.Encode(encoder) }
func (s pairSection) decode(decoder *wire.Decoder) { s.replica.pairs.Decode(decoder) }
