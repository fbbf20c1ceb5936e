package alertstore

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/zeebo/xxh3"

	"panedb/internal/partition"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/timeline"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The state of an alert rule is these records of a Table. A key is the kind, and an alert's key, a
// labels ID or a sequence number in 16 big-endian bytes. Times are varints, and other integers uvarints.
//
//	header     = version:byte evaluatedAt settledAt startedAt external:labels isHistorySlow health firstSequence cursors reads
//	reads      = awaitedAfter readThrough epochWatermark epochNumber count (failedTime - the previous one)* count (due progressAt)*
//	health     = finishedAt duration error:text
//	cursors    = count (sender:text sequence)*
//	labels     = source:labels added:labels
//	timeline   = sourceHash:8 confirmedThrough seenAt count (since state:byte activeAt firedAt keepFiringSince)* count run* sample
//	run        = sourceHash:8 after through sample?             with a sample unless it is confirmed
//	sample     = value:8 histograms
//	change     = key:16 snapshot external:labels                also the value of a recent end
//	snapshot   = sourceHash:8 state:byte state:byte activeAt firedAt keepFiringSince seenAt confirmedThrough resolvedAt sample
//	output     = count (key:16 sourceHash:8 time activeSince:8 previous:byte state:byte)* count (labels time value:8)*
//	annotation = key:16 firedAt time template:text text
//	shift      = startsAt firingUntil hasEnded
//	notified   = deferredFrom deferredAt count (activeAt start end)*   from version 3 on
//	finalSteps = count time*                                    from topology.ClusterVersion6 on
//
// An alert's key and sourceHash give the ID of its labels, which are saved once however many records have them.
// A timeline has 0 for a time that equals evaluatedAt, so it is not written while the alert only stays active.
// Its sample can then be old, until the next evaluator reads the last step again.
// The high 4 bits of the states in an output are ignored.
const recordsVersion = 3

// NotifiedClusterVersion is the first at which timeline.Alert.Notified is saved. Earlier ones write recordsVersion-1.
const NotifiedClusterVersion = topology.ClusterVersion5

// recordKind values are in the table, and never change. A load needs the records in this order.
type recordKind byte

const (
	recordHeader recordKind = iota + 1
	recordLegacyLag
	recordLabels
	recordLegacyAlert
	recordChange
	recordRecentEnd
	recordLegacyLastStep
	recordOutput
	recordTimeline
	recordAnnotation
	recordShift
	recordNotified
	recordFinalSteps
)

const outputStateMask = 0x0f

type recordKey struct {
	kind recordKind
	id   serieskey.Hash
}

func newSequenceKey(kind recordKind, sequence uint64) recordKey {
	return recordKey{kind, serieskey.Hash{Lo: sequence}}
}

func (k recordKey) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(k.kind)}, k.id.Hi), k.id.Lo)
}

func decodeRecordKey(encoded []byte) (key recordKey, err error) {
	if len(encoded) != 17 {
		return key, fmt.Errorf("a key has %d bytes", len(encoded))
	}
	return recordKey{recordKind(encoded[0]), serieskey.Hash{Hi: binary.BigEndian.Uint64(encoded[1:]), Lo: binary.BigEndian.Uint64(encoded[9:])}}, nil
}

func getLabelsID(key serieskey.Hash, sourceHash uint64) serieskey.Hash {
	return serieskey.Hash{Hi: key.Hi, Lo: key.Lo + sourceHash}
}

// PutState puts the whole state of a rule, in a format that every node of a cluster version reads. It keeps no part of state.
func (d *Diff) PutState(state *State, version topology.ClusterVersion) {
	isLegacy := version < topology.ClusterVersion3
	if isLegacy {
		d.putLegacyAlerts(state)
	} else {
		d.putAlerts(state, version >= NotifiedClusterVersion)
	}
	if version >= topology.ClusterVersion6 && len(state.FinalStepTimes) > 0 {
		d.putRecord(recordKey{kind: recordFinalSteps}, func(encoder *wire.Encoder) { wire.EncodeList(encoder, state.FinalStepTimes, (*wire.Encoder).Varint) })
	}
	for i := range state.Log.Changes {
		d.putChange(newSequenceKey(recordChange, state.Log.FirstSequence+uint64(i)), 0, &state.Log.Changes[i])
	}
	for key, ended := range state.Log.RecentEnds {
		d.putChange(recordKey{recordRecentEnd, key}, uint64(ended.ResolvedAt)+ended.SourceHash+ended.External.Value().Hash(), ended)
	}
	for _, output := range state.Outputs {
		for i := range output.Points {
			d.putLabels(output.Points[i].Key, &output.Points[i].AlertLabels)
		}
		d.putLazyRecord(newSequenceKey(recordOutput, output.Sequence), 0, output.encode)
	}
}

func (d *Diff) putAlerts(state *State, hasNotified bool) {
	version := byte(recordsVersion)
	if !hasNotified {
		version--
	}
	d.putRecord(recordKey{kind: recordHeader}, func(encoder *wire.Encoder) {
		state.encode(encoder, version, state.Log)
		encodeTimes(encoder, state.Progress.AwaitedAfter, state.ReadThrough, state.ReadEpoch.Watermark)
		encoder.Uvarint(state.ReadEpoch.Number)
		encoder.Count(len(state.FailedTimes))
		var previous int64
		for _, time := range state.FailedTimes {
			encoder.Varint(time - previous)
			previous = time
		}
		encoder.Count(len(state.Progress.Timers))
		for _, timer := range state.Progress.Timers {
			encodeTimes(encoder, timer.Due, timer.ProgressAt)
		}
	})
	var history wire.Encoder
	for _, alert := range state.Alerts {
		history.Bytes = history.Bytes[:0]
		encodeHistory(&history, alert, state.EvaluatedAt)
		d.putLabels(alert.Key, &alert.Labels.AlertLabels)
		for i := range alert.Runs {
			if run := &alert.Runs[i]; run.Source != alert.Source {
				d.putLabels(alert.Key, &run.Labels.AlertLabels)
			}
		}
		d.putLazyRecord(recordKey{recordTimeline, alert.Key}, xxh3.Hash(history.Bytes), func(encoder *wire.Encoder) {
			encoder.Bytes = append(encoder.Bytes, history.Bytes...)
			encodeSample(encoder, alert.Sample)
		})
		if hasNotified && alert.Notified != nil {
			d.putRecord(recordKey{recordNotified, alert.Key}, func(encoder *wire.Encoder) { encodeNotified(encoder, alert.Notified) })
		}
	}
	for key, shift := range state.Log.Shifts {
		d.putRecord(recordKey{recordShift, key}, func(encoder *wire.Encoder) {
			encodeTimes(encoder, shift.StartsAt, shift.FiringUntil)
			encoder.Bool(shift.HasEnded)
		})
	}
	for _, annotation := range state.Annotations {
		d.putRecord(recordKey{recordAnnotation, getLabelsID(annotation.Key, xxh3.HashString(annotation.Template))}, func(encoder *wire.Encoder) {
			encodeAlertKey(encoder, annotation.Key)
			encodeTimes(encoder, annotation.FiredAt, annotation.Time)
			encoder.Text(annotation.Template)
			encoder.Text(annotation.Text)
		})
	}
}

func (d *Diff) putLabels(key serieskey.Hash, put *notifier.AlertLabels) {
	d.putLazyRecord(recordKey{recordLabels, getLabelsID(key, put.SourceHash)}, 0, func(encoder *wire.Encoder) {
		encoder.Labels(put.Source.Value())
		encoder.Labels(put.Added.Value())
	})
}

func (d *Diff) putChange(key recordKey, hash uint64, put *notifier.Change) {
	d.putLabels(put.Key, &put.AlertLabels)
	d.putLazyRecord(key, hash, func(encoder *wire.Encoder) {
		encodeAlertKey(encoder, put.Key)
		encoder.Uint64(put.SourceHash)
		snapshot{timeline.Status{FiredAt: put.FiredAt}, timeline.Sample{Value: put.Value, Histogram: put.Histogram}, put.SeenAt, 0, put.ResolvedAt}.encode(encoder)
		encoder.Labels(put.External.Value())
	})
}

// encode appends the fields that all versions have.
func (h Header) encode(encoder *wire.Encoder, version byte, log *notifier.Log) {
	encoder.Byte(version)
	encodeTimes(encoder, h.EvaluatedAt, h.SettledAt, h.StartedAt)
	encoder.Labels(log.External.Value())
	encoder.Bool(h.IsHistorySlow)
	encodeTimes(encoder, h.FinishedAt.UnixMilli(), int64(h.Duration))
	encoder.Text(h.Error)
	encoder.Uvarint(log.FirstSequence)
	encoder.Count(len(log.Cursors))
	for _, name := range slices.Sorted(maps.Keys(log.Cursors)) {
		encoder.Text(name)
		encoder.Uvarint(log.Cursors[name])
	}
}

// encodeHistory appends a timeline without its sample.
func encodeHistory(encoder *wire.Encoder, alert *Alert, evaluatedAt int64) {
	encoder.Uint64(alert.Labels.SourceHash)
	encodeRecentTime := func(time int64) {
		if time == evaluatedAt {
			time = 0
		}
		encoder.Varint(time)
	}
	encodeRecentTime(alert.ConfirmedThrough)
	encodeRecentTime(alert.SeenAt)
	encoder.Count(len(alert.Phases))
	for _, phase := range alert.Phases {
		encoder.Varint(phase.Since)
		encoder.Byte(byte(phase.State))
		encodeTimes(encoder, phase.ActiveAt, phase.FiredAt, phase.KeepFiringSince)
	}
	encoder.Count(len(alert.Runs))
	for _, run := range alert.Runs {
		encoder.Uint64(run.Source.Lo)
		encoder.Varint(run.After)
		if encodeRecentTime(run.Through); run.Through > alert.ConfirmedThrough {
			encodeSample(encoder, run.Sample)
		}
	}
}

func encodeNotified(encoder *wire.Encoder, notified *timeline.Notified) {
	encodeTimes(encoder, notified.DeferredFrom, notified.DeferredAt)
	wire.EncodeList(encoder, notified.Firings, func(encoder *wire.Encoder, times timeline.FiringTimes) {
		encodeTimes(encoder, times.ActiveAt, times.Start, times.End)
	})
}

// snapshot is an alert at one step, without its labels.
type snapshot struct {
	timeline.Status
	timeline.Sample
	seenAt, confirmedThrough, resolvedAt int64
}

func (s snapshot) encode(encoder *wire.Encoder) {
	encoder.Byte(byte(s.State))
	encoder.Byte(byte(s.State))
	encodeTimes(encoder, s.ActiveAt, s.FiredAt, s.KeepFiringSince, s.seenAt, s.confirmedThrough, s.resolvedAt)
	encodeSample(encoder, s.Sample)
}

func (o *Output) encode(encoder *wire.Encoder) {
	encoder.Count(len(o.Points))
	for i := range o.Points {
		point := &o.Points[i]
		encodeAlertKey(encoder, point.Key)
		encoder.Uint64(point.SourceHash)
		encoder.Varint(point.Time)
		encoder.Float64(point.ActiveSince)
		encoder.Byte(byte(point.Previous))
		encoder.Byte(byte(point.State))
	}
	encoder.Count(len(o.Markers))
	for _, marker := range o.Markers {
		encoder.Labels(marker.Labels)
		encoder.Varint(marker.Timestamp)
		encoder.Float64(marker.Value)
	}
}

func encodeSample(encoder *wire.Encoder, sample timeline.Sample) {
	encoder.Float64(sample.Value)
	partition.EncodeHistograms(encoder, []*histogram.FloatHistogram{sample.Histogram})
}

func encodeTimes(encoder *wire.Encoder, times ...int64) {
	for _, value := range times {
		encoder.Varint(value)
	}
}

func encodeAlertKey(encoder *wire.Encoder, key serieskey.Hash) {
	encoder.Uint64(key.Hi)
	encoder.Uint64(key.Lo)
}
