package alertstore

import (
	"cmp"
	"fmt"
	"slices"
	"time"
	"unique"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest"
	"panedb/internal/partition"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/timeline"
	"panedb/internal/rules/waiting"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// DecodeState returns the state that PutState has put as records, which are in key order, and the Diff of a table with those.
func DecodeState(records []partition.AlertRecord) (*State, *Diff, error) {
	decoder, diff := stateDecoder{state: &State{Log: new(notifier.NewLog(unique.Make(labels.EmptyLabels())))}, rows: map[serieskey.Hash]Row{}, legacyKeys: map[serieskey.Hash]bool{}}, &Diff{}
	for _, record := range records {
		key, err := decodeRecordKey(record.Key)
		if err != nil {
			return nil, nil, err
		}
		decoder.Decoder = wire.NewDecoder(record.Value)
		if decoder.decodeRecord(key); decoder.Finish() != nil {
			return nil, nil, fmt.Errorf("a record of kind %d: %w", key.kind, decoder.Err())
		}
		diff.markRecord(key, 0) // That is the hash of the records that never change. The first transaction rewrites the others.
	}
	diff.FinishPass()
	return decoder.state, diff, nil
}

type stateDecoder struct {
	*wire.Decoder
	state *State
	// rows is keyed by the ID of the labels. They lack their Key.
	rows   map[serieskey.Hash]Row
	buffer []byte
	// legacyKeys holds the alerts of version 1 so far. An active one can also have the lastStep of an earlier end.
	legacyKeys map[serieskey.Hash]bool
}

func (d *stateDecoder) decodeRecord(key recordKey) {
	switch state := d.state; key.kind {
	case recordHeader:
		d.decodeHeader()
	case recordLabels:
		source := d.Labels()
		hash := HashLabels(source, &d.buffer)
		d.rows[key.id] = Row{Source: hash, Labels: &Identity{AlertLabels: notifier.AlertLabels{Source: unique.Make(source), Added: unique.Make(d.Labels()), SourceHash: hash.Lo}}}
	case recordChange:
		state.Log.Changes = append(state.Log.Changes, d.decodeChange())
	case recordRecentEnd:
		state.Log.RecentEnds[key.id] = new(d.decodeChange())
	case recordOutput:
		state.Outputs = append(state.Outputs, d.decodeOutput(key.id.Lo))
	case recordTimeline:
		state.Alerts = append(state.Alerts, d.decodeTimeline(key.id))
	case recordNotified:
		d.decodeNotified(key.id)
		state.MinClusterVersion = NotifiedClusterVersion
	case recordFinalSteps:
		state.FinalStepTimes, state.MinClusterVersion = wire.DecodeList(d.Decoder, (*wire.Decoder).Varint), topology.ClusterVersion6
	case recordShift:
		state.Log.Shifts[key.id] = notifier.TimeShift{StartsAt: d.Varint(), FiringUntil: d.Varint(), HasEnded: d.Bool()}
	case recordAnnotation:
		state.Annotations = append(state.Annotations, Annotation{d.decodeAlertKey(), d.Varint(), d.Varint(), d.Text(), d.Text()})
	default:
		d.decodeLegacyRecord(key)
	}
}

func (d *stateDecoder) decodeHeader() {
	version, header, log := d.Byte(), &d.state.Header, d.state.Log
	if version < legacyRecordsVersion || version > recordsVersion {
		d.Failf("the saved state has format version %d, and this node reads up to version %d", version, recordsVersion)
	}
	d.decodeTimes(&header.EvaluatedAt, &header.SettledAt, &header.StartedAt)
	log.External, header.IsHistorySlow = unique.Make(d.Labels()), d.Bool()
	header.FinishedAt, header.Duration, header.Error = time.UnixMilli(d.Varint()).UTC(), time.Duration(d.Varint()), d.Text()
	log.FirstSequence = d.Uvarint()
	for range d.Count() {
		name := d.Text()
		log.Cursors[name] = d.Uvarint()
	}
	if version != legacyRecordsVersion {
		d.decodeTimes(&header.Progress.AwaitedAfter, &header.ReadThrough, &header.ReadEpoch.Watermark)
		header.ReadEpoch.Number = d.Uvarint()
		var time int64
		for range d.Count() {
			time += d.Varint()
			header.FailedTimes = append(header.FailedTimes, time)
		}
		for range d.Count() {
			header.Progress.Timers = append(header.Progress.Timers, waiting.Timer{Due: d.Varint(), ProgressAt: d.Varint()})
		}
	} else {
		header.convertLegacyTimes()
	}
}

// decodeRow reads a sourceHash.
func (d *stateDecoder) decodeRow(key serieskey.Hash) Row {
	row, found := d.rows[getLabelsID(key, d.Uint64())]
	if !found {
		d.Failf("an alert has no labels")
		row = NewRowOfAlert(labels.EmptyLabels())
	}
	row.Key = key
	return row
}

func (d *stateDecoder) decodeTimeline(key serieskey.Hash) *Alert {
	alert := &Alert{}
	alert.Row = d.decodeRow(key)
	alert.ConfirmedThrough, alert.SeenAt = cmp.Or(d.Varint(), d.state.EvaluatedAt), cmp.Or(d.Varint(), d.state.EvaluatedAt)
	for range d.Count() {
		phase := timeline.Phase{Since: d.Varint(), Status: timeline.Status{State: d.checkState(d.Byte())}}
		d.decodeTimes(&phase.ActiveAt, &phase.FiredAt, &phase.KeepFiringSince)
		alert.Phases = append(alert.Phases, phase)
	}
	for range d.Count() {
		row := d.decodeRow(key)
		run := timeline.Run[*Identity]{After: d.Varint(), Through: cmp.Or(d.Varint(), d.state.EvaluatedAt), Source: row.Source, Labels: row.Labels}
		if run.Through > alert.ConfirmedThrough {
			run.Sample = d.decodeSample()
		}
		alert.Runs = append(alert.Runs, run)
	}
	if alert.Sample = d.decodeSample(); len(alert.Phases) == 0 {
		d.Failf("an alert has no phase")
	}
	for i := range alert.Runs {
		if alert.Runs[i].Through <= alert.ConfirmedThrough {
			alert.Runs[i].Sample = alert.Sample
		}
	}
	return alert
}

// decodeNotified follows the timelines, which ascend by key.
func (d *stateDecoder) decodeNotified(key serieskey.Hash) {
	notified := &timeline.Notified{DeferredFrom: d.Varint(), DeferredAt: d.Varint()}
	notified.Firings = wire.DecodeList(d.Decoder, func(decoder *wire.Decoder) timeline.FiringTimes {
		return timeline.FiringTimes{ActiveAt: decoder.Varint(), Start: decoder.Varint(), End: decoder.Varint()}
	})
	index, found := slices.BinarySearchFunc(d.state.Alerts, key, func(alert *Alert, key serieskey.Hash) int {
		return cmp.Or(cmp.Compare(alert.Key.Hi, key.Hi), cmp.Compare(alert.Key.Lo, key.Lo))
	})
	if !found {
		d.Failf("the notified firings of an alert have no timeline")
		return
	}
	d.state.Alerts[index].Notified = notified
}

func (d *stateDecoder) decodeSnapshot() (decoded snapshot) {
	decoded.State = d.checkState(d.Byte())
	d.checkState(d.Byte())
	d.decodeTimes(&decoded.ActiveAt, &decoded.FiredAt, &decoded.KeepFiringSince, &decoded.seenAt, &decoded.confirmedThrough, &decoded.resolvedAt)
	decoded.Sample, decoded.seenAt = d.decodeSample(), cmp.Or(decoded.seenAt, decoded.FiredAt, decoded.ActiveAt)
	return decoded
}

func (d *stateDecoder) decodeChange() notifier.Change {
	row, saved := d.decodeRow(d.decodeAlertKey()), d.decodeSnapshot()
	return notifier.Change{External: unique.Make(d.Labels()), Alert: notifier.Alert{
		Key: row.Key, AlertLabels: row.Labels.AlertLabels, Value: saved.Value, Histogram: saved.Histogram, SeenAt: saved.seenAt, FiredAt: saved.FiredAt, ResolvedAt: saved.resolvedAt,
	}}
}

func (d *stateDecoder) decodeOutput(sequence uint64) Output {
	output := Output{Sequence: sequence}
	for range d.Count() {
		row := d.decodeRow(d.decodeAlertKey())
		point := Point{Key: row.Key, AlertLabels: row.Labels.AlertLabels, Time: d.Varint(), ActiveSince: d.Float64()}
		point.Previous, point.State = d.checkState(d.Byte()&outputStateMask), d.checkState(d.Byte()&outputStateMask)
		output.Points = append(output.Points, point)
	}
	for range d.Count() {
		output.Markers = append(output.Markers, ingest.Sample{Labels: d.Labels(), Timestamp: d.Varint(), Value: d.Float64()})
	}
	return output
}

func (d *stateDecoder) decodeSample() timeline.Sample {
	sample := timeline.Sample{Value: d.Float64()}
	if histograms := partition.DecodeHistograms(d.Decoder, 1); histograms != nil {
		sample.Histogram = histograms[0]
	}
	return sample
}

func (d *stateDecoder) decodeTimes(times ...*int64) {
	for _, target := range times {
		*target = d.Varint()
	}
}

func (d *stateDecoder) decodeAlertKey() serieskey.Hash {
	return serieskey.Hash{Hi: d.Uint64(), Lo: d.Uint64()}
}

func (d *stateDecoder) checkState(encoded byte) timeline.State {
	if timeline.State(encoded) > timeline.Firing {
		d.Failf("alert state %d", encoded)
	}
	return timeline.State(encoded)
}
