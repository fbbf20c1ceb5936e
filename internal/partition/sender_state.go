package partition

import (
	"math"
	"slices"

	"panedb/internal/partition/delta"
	"panedb/internal/partition/pair"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The sender state of a series is what decides on its next samples, besides the stored ones. It names
// no series ID, so a restore can give it to a cluster with any number of partitions.
//
//	restoreState = replicaDeltas:byte keys (length state)*          one state per key
//	state        = part:byte (identities | election | ownerships | pair.Spans)
//	identities   = ownerships records                              as in a checkpoint
//	election     = pair.SeriesState write                          the write has the held value, or no sample

// StatePart selects a part of the sender state. Its values are in backups.
type StatePart byte

const (
	// Identities are those of OTLP deltas and instruments. They are restored before the samples.
	Identities StatePart = iota + 1
	// Elections is the state of redundant senders. It is restored after the samples.
	Elections
	// AllOwnerships has those of OTLP instruments at any time. It is restored between Identities and the samples. It needs
	// topology.ClusterVersion5, and only a replica of OpenExport may export it.
	AllOwnerships
	// Spans describes restored samples, and follows them. No replica exports it; see EncodeSpans.
	Spans
)

// GetMinVersion returns the first cluster version that can restore the part.
func (p StatePart) GetMinVersion() topology.ClusterVersion {
	switch p {
	case AllOwnerships:
		return topology.ClusterVersion5
	case Spans:
		return topology.ClusterVersion6
	default:
		return topology.ClusterVersion4
	}
}

// GetMinStateVersion returns the first cluster version that can restore a validated state.
func GetMinStateVersion(encoded []byte) topology.ClusterVersion {
	state, _ := decodeSenderState(encoded)
	if slices.ContainsFunc(state.records, func(record delta.Record) bool { return record.NeedsVersion8() }) {
		return topology.ClusterVersion8
	}
	for index, record := range state.records {
		if record.HasWideOrigin() || index > 0 && record.Timestamp == state.records[index-1].Timestamp {
			return topology.ClusterVersion7
		}
	}
	return state.part.GetMinVersion()
}

type senderState struct {
	part       StatePart
	ownerships []ownership
	records    []delta.Record
	pair       pair.SeriesState
	spans      pair.Spans
}

// ExportSenderStates returns one part of the state of each of the ascending ids, or nil if that is empty.
func (r *Replica) ExportSenderStates(part StatePart, ids []store.SeriesID) [][]byte {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	states := make([][]byte, len(ids))
	if part == Elections && !r.pairs.IsStarted() {
		return states
	} else if part == Elections {
		for index, state := range r.pairs.ExportStates(ids) {
			states[index] = encodeElection(&state)
		}
		return states
	}
	for index, id := range ids {
		if part == AllOwnerships {
			if spans := r.listAllOwnerships(id); len(spans) > 0 {
				encoder := wire.Encoder{Bytes: []byte{byte(AllOwnerships)}}
				encodeOwnerships(&encoder, spans)
				states[index] = encoder.Bytes
			}
		} else if spans, records := r.instruments.getOwnerships(id), r.deltas.ListRecords(id, math.MinInt64); len(spans)+len(records) > 0 {
			states[index] = encodeIdentities(spans, records)
		}
	}
	return states
}

func encodeIdentities(spans []ownership, records []delta.Record) []byte {
	encoder := wire.Encoder{Bytes: []byte{byte(Identities)}}
	encodeOwnerships(&encoder, spans)
	delta.EncodeRecords(&encoder, records)
	return encoder.Bytes
}

// ChangeDeltaRecords returns a validated state with the result of change, which takes its records and may modify them.
func ChangeDeltaRecords(encoded []byte, change func([]delta.Record) []delta.Record) []byte {
	state, _ := decodeSenderState(encoded)
	if state.part != Identities {
		return encoded
	}
	return encodeIdentities(state.ownerships, change(state.records))
}

func encodeElection(state *pair.SeriesState) []byte {
	if state.IsEmpty() {
		return nil
	}
	encoder := wire.Encoder{Bytes: []byte{byte(Elections)}}
	state.Encode(&encoder)
	var held writeCommand
	if state.Held.Series = 0; state.Held.Timestamp != 0 {
		held = newWriteCommand([]pair.Sample{state.Held})
	}
	return held.appendTo(encoder.Bytes)
}

// EncodeSpans returns a state with the part Spans.
func EncodeSpans(spans pair.Spans) []byte {
	encoder := wire.Encoder{Bytes: []byte{byte(Spans)}}
	spans.Encode(&encoder)
	return encoder.Bytes
}

func decodeSenderState(encoded []byte) (state senderState, err error) {
	decoder := wire.NewDecoder(encoded)
	switch state.part = StatePart(decoder.Byte()); state.part {
	case AllOwnerships:
		state.ownerships = decodeOwnerships(decoder)
	case Spans:
		state.spans.Decode(decoder)
	case Identities:
		state.ownerships, state.records = decodeOwnerships(decoder), delta.DecodeRecords(decoder)
	case Elections:
		state.pair.Decode(decoder)
		var held writeCommand
		if held.decode(decoder, decodeCommandHeader(decoder)); decoder.Err() == nil && len(held.values) > 0 {
			held.loadSample(&state.pair.Held, 0)
		}
		if state.pair.Held.IsMarker {
			decoder.Failf("the held value is a stale marker")
		}
	default:
		decoder.Failf("unknown part %d of a sender state", state.part)
	}
	return state, decoder.Finish()
}

// ValidateSenderState returns an error unless state has the format of Replica.ExportSenderStates.
func ValidateSenderState(state []byte) error {
	_, err := decodeSenderState(state)
	return err
}

// EncodeStateRestore returns the command that merges validated states into the series of the parallel keys,
// which it creates. It needs topology.ClusterVersion4. A repeated command changes nothing. Its result is nil.
func EncodeStateRestore(replicaDeltas topology.ReplicaDeltas, keys, states [][]byte) []byte {
	encoder := appendCommandHeader(nil, kindStateRestore)
	encoder.Byte(byte(replicaDeltas))
	encodeKeys(encoder, keys)
	for _, state := range states {
		encoder.Blob(state)
	}
	return encoder.Bytes
}

func (r *Replica) applyStateRestore(decoder *wire.Decoder) {
	replicaDeltas, keys := topology.ReplicaDeltas(decoder.Byte()), decodeKeys(decoder)
	ids := make([]store.SeriesID, len(keys))
	r.store.CreateSeriesBatch(keys, ids)
	hasSpans := false
	for _, id := range ids {
		if state, err := decodeSenderState(decoder.Blob()); err != nil {
			decoder.Failf("sender state: %v", err)
		} else if id != store.NoSeries && state.part != Spans {
			r.restoreSenderState(id, &state, replicaDeltas)
		} else if id != store.NoSeries && r.pairs.IsStarted() {
			r.pairs.RefuteMarkersBySpans(id, &state.spans)
			hasSpans = true
		}
	}
	if hasSpans {
		r.pairs.DeleteRefutedMarkers()
	}
	r.saveDueSamples()
}

func (r *Replica) restoreSenderState(id store.SeriesID, state *senderState, replicaDeltas topology.ReplicaDeltas) {
	oldestTime := r.GetOldestAcceptedTime()
	if state.part == AllOwnerships {
		r.restoreAllOwnerships(id, state.ownerships)
	} else if len(state.ownerships) > 0 {
		r.instruments.restoreOwnerships(id, state.ownerships)
	}
	var liveSenders []SenderID
	for _, record := range r.deltas.ListRecords(id, oldestTime) {
		if replicaDeltas != topology.ForwardedDeltas && !record.IsRestored() && !slices.Contains(liveSenders, record.Sender) {
			liveSenders = append(liveSenders, record.Sender)
		}
	}
	r.deltas.RestoreRecords(id, slices.DeleteFunc(state.records, func(record delta.Record) bool {
		fingerprint := r.instruments.restored.findFingerprint(id, record.GetEnd())
		// Another replica's delta can measure the same interval. Without a record, deduplicateImportedRun compares the two.
		return fingerprint != 0 && r.instruments.hasCollision(id, ownership{fingerprint, record.Timestamp, record.Timestamp}) ||
			slices.ContainsFunc(liveSenders, func(sender SenderID) bool { return sender != record.Sender })
	}), oldestTime)
	if !state.pair.IsEmpty() {
		if !r.pairs.IsStarted() {
			r.pairs.Start()
		}
		r.pairs.RestoreState(id, &state.pair)
	}
}

// placeRestoredDelta gives the imported sample at index the timestamp of its restored record, if it has one.
func (a *appender) placeRestoredDelta(index int) {
	r := a.replica
	if record := r.deltas.FindRestored(a.write.references[index], a.write.timestamps[index], r.GetOldestAcceptedTime()); record != nil && a.outcomes[index] != collided {
		a.outcomes[index] = store.Saved
		if a.moveSample(index, record.Timestamp); record.IsFormer() {
			a.compareFormerSample(index, *record)
		}
	}
}
