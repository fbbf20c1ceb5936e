package alerting

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unique"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/ingest"
	"panedb/internal/partition"
	"panedb/internal/rules/gate"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/serieskey"
	"panedb/internal/wire"
)

// The state of an alert rule is these records of a StateTable. A key is the kind, and an alert's key, a
// labels ID or a sequence number in 16 big-endian bytes. Times are varints, and other integers uvarints.
//
//	header   = version:byte evaluatedAt appliedAt startedAt external:labels isHistorySlow health firstSequence cursors
//	health   = finishedAt duration error:text
//	cursors  = count (sender:text sequence)*
//	lag      = deferredAfter count (producerID:8 completeThrough decidedThrough instance:text)*
//	labels   = source:labels added:labels
//	alert    = sourceHash:8 state:byte savedState:byte activeAt firedAt keepFiringSince seenAt appliedAt resolvedAt value:8 histograms
//	change   = key:16 alert external:labels                     also the value of a recent end
//	lastStep = appliedAt
//	output   = count (key:16 sourceHash:8 time activeSince:8 previous:byte state:byte)* count (labels time value:8)*
//
// An alert's key and sourceHash give the ID of its labels, which are saved once however many records have them.
const recordsVersion = 1

// recordKind values are in the table, and never change. A restore needs the records in this order.
type recordKind byte

const (
	recordHeader recordKind = iota + 1
	recordLag
	recordLabels
	recordAlert
	recordChange
	recordRecentEnd
	recordLastStep
	recordOutput
)

// afterAllKeys makes a read return only the version.
const afterAllKeys = "\xff"

// maxSavedLimits bounds the ProducerLimits that are saved with each step of a rule.
const maxSavedLimits = 512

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

// recordDiff finds the records that differ from those in the table.
type recordDiff struct {
	// fingerprints describes the records in the table. It is kept from one transaction to the next.
	fingerprints map[recordKey]recordFingerprint
	generation   uint32
	changed      []partition.AlertRecord
	scratch      wire.Encoder
}

type recordFingerprint struct {
	hash uint64
	// generation is that of the last pass that had the record.
	generation uint32
}

// markRecord reports whether the table lacks the record with that hash.
func (d *recordDiff) markRecord(key recordKey, hash uint64) (isChanged bool) {
	if d.fingerprints == nil {
		d.fingerprints = map[recordKey]recordFingerprint{}
	}
	previous, found := d.fingerprints[key]
	d.fingerprints[key] = recordFingerprint{hash, d.generation}
	return !found || previous.hash != hash
}

// putRecord adds a record whose value can change in any way.
func (d *recordDiff) putRecord(key recordKey, encode func(*wire.Encoder)) {
	d.scratch.Bytes = d.scratch.Bytes[:0]
	if encode(&d.scratch); d.markRecord(key, xxh3.Hash(d.scratch.Bytes)) {
		d.changed = append(d.changed, partition.AlertRecord{Key: key.encode(), Value: slices.Clone(d.scratch.Bytes)})
	}
}

// putLazyRecord adds a record whose value changes only together with hash, and encodes it only then.
func (d *recordDiff) putLazyRecord(key recordKey, hash uint64, encode func(*wire.Encoder)) {
	if d.markRecord(key, hash) {
		d.scratch.Bytes = d.scratch.Bytes[:0]
		encode(&d.scratch)
		d.changed = append(d.changed, partition.AlertRecord{Key: key.encode(), Value: slices.Clone(d.scratch.Bytes)})
	}
}

func getLabelsID(key serieskey.Hash, sourceHash uint64) serieskey.Hash {
	return serieskey.Hash{Hi: key.Hi, Lo: key.Lo + sourceHash}
}

func (d *recordDiff) putLabels(key serieskey.Hash, put *alertLabels) {
	d.putLazyRecord(recordKey{recordLabels, getLabelsID(key, put.SourceHash)}, 0, func(encoder *wire.Encoder) {
		encoder.Labels(put.Source.Value())
		encoder.Labels(put.Added.Value())
	})
}

// finishPass returns the changed records, and the deletions of those that the pass has not put.
func (d *recordDiff) finishPass() (changed []partition.AlertRecord) {
	for key, fingerprint := range d.fingerprints {
		if fingerprint.generation != d.generation {
			d.changed = append(d.changed, partition.AlertRecord{Key: key.encode()})
			delete(d.fingerprints, key)
		}
	}
	changed, d.changed, d.scratch.Bytes, d.generation = d.changed, nil, nil, d.generation+1
	return changed
}

// putRecords puts the whole state of the rule. It requires the mutex.
func (r *alertRule) putRecords(diff *recordDiff, lags lagEncoder, log *notifier.Log) {
	diff.putRecord(recordKey{kind: recordHeader}, func(encoder *wire.Encoder) { r.encodeHeader(encoder, log) })
	if r.rule.HasProducerLabels {
		diff.putRecord(recordKey{kind: recordLag}, func(encoder *wire.Encoder) { lags.encodeLag(encoder, r) })
	}
	for _, current := range r.ordered {
		diff.putLabels(current.key, &current.alertLabels)
		diff.putRecord(recordKey{recordAlert, current.key}, current.encodeState)
	}
	for i := range log.Changes {
		diff.putChange(newSequenceKey(recordChange, log.FirstSequence+uint64(i)), 0, &log.Changes[i])
	}
	for key, ended := range log.RecentEnds {
		diff.putChange(recordKey{recordRecentEnd, key}, uint64(ended.ResolvedAt)+ended.SourceHash+ended.External.Value().Hash(), ended)
	}
	for key, appliedAt := range r.lastSteps {
		diff.putLazyRecord(recordKey{recordLastStep, key}, uint64(appliedAt), func(encoder *wire.Encoder) { encoder.Varint(appliedAt) })
	}
	for i := range r.outputs {
		for j := range r.outputs[i].points {
			diff.putLabels(r.outputs[i].points[j].key, &r.outputs[i].points[j].alertLabels)
		}
		diff.putLazyRecord(newSequenceKey(recordOutput, r.outputs[i].sequence), 0, r.outputs[i].encode)
	}
}

// loadRecords restores the state that putRecords has put. It requires the mutex, and a rule with no state.
func (r *alertRule) loadRecords(records []partition.AlertRecord) error {
	r.lag = &gate.LagReport{Limits: map[gate.ProducerID]gate.ProducerLimits{}}
	savedLabels, log := map[serieskey.Hash]alertLabels{}, notifier.NewLog(unique.Make(labels.EmptyLabels()))
	for _, record := range records {
		key, err := decodeRecordKey(record.Key)
		if err != nil {
			return err
		}
		decoder := recordDecoder{wire.NewDecoder(record.Value), savedLabels, &log}
		if r.loadRecord(key, decoder); decoder.Finish() != nil {
			return fmt.Errorf("a record of kind %d: %w", key.kind, decoder.Err())
		}
	}
	r.outbox.Restore(log)
	r.sortAlerts()
	r.measureActiveLabels()
	return nil
}

// recordDecoder decodes one record, after all those of labels.
type recordDecoder struct {
	*wire.Decoder
	savedLabels map[serieskey.Hash]alertLabels
	log         *notifier.Log
}

// decodeLabelsReference reads a sourceHash.
func (d recordDecoder) decodeLabelsReference(key serieskey.Hash) alertLabels {
	sourceHash := d.Uint64()
	found, isFound := d.savedLabels[getLabelsID(key, sourceHash)]
	if !isFound {
		d.Failf("an alert has no labels")
	}
	found.SourceHash = sourceHash
	return found
}

func (r *alertRule) loadRecord(key recordKey, decoder recordDecoder) {
	switch key.kind {
	case recordHeader:
		r.decodeHeader(decoder.Decoder, decoder.log)
	case recordLag:
		r.decodeLag(decoder.Decoder)
	case recordLabels:
		decoder.savedLabels[key.id] = alertLabels{Source: unique.Make(decoder.Labels()), Added: unique.Make(decoder.Labels())}
	case recordAlert:
		restored := &alert{key: key.id}
		if restored.decodeState(decoder); decoder.Err() == nil {
			restored.producer = gate.GetProducerKey(restored.Source.Value()).GetID()
			r.addAlert(restored)
		}
	case recordChange:
		decoder.log.Changes = append(decoder.log.Changes, decodeChange(decoder))
	case recordRecentEnd:
		decoder.log.RecentEnds[key.id] = new(decodeChange(decoder))
	case recordLastStep:
		r.lastSteps[key.id] = decoder.Varint()
	case recordOutput:
		r.outputs, r.nextOutputSequence = append(r.outputs, r.decodeOutput(decoder, key.id.Lo)), key.id.Lo+1
	default:
		decoder.Failf("unknown kind")
	}
}

func (r *alertRule) encodeHeader(encoder *wire.Encoder, log *notifier.Log) {
	encoder.Byte(recordsVersion)
	encodeTimes(encoder, r.evaluatedAt, r.appliedAt, r.startedAt)
	encoder.Labels(log.External.Value())
	encoder.Bool(r.isHistorySlow)
	encodeTimes(encoder, r.health.FinishedAt.UnixMilli(), int64(r.health.Duration))
	if r.health.Err != nil && !ruleeval.IsTransient(r.health.Err) {
		encoder.Text(r.health.Err.Error())
	} else {
		encoder.Text("")
	}
	encoder.Uvarint(log.FirstSequence)
	encoder.Count(len(log.Cursors))
	for _, name := range slices.Sorted(maps.Keys(log.Cursors)) {
		encoder.Text(name)
		encoder.Uvarint(log.Cursors[name])
	}
}

func (r *alertRule) decodeHeader(decoder *wire.Decoder, log *notifier.Log) {
	decoder.Version("the saved state", recordsVersion)
	decodeTimes(decoder, &r.evaluatedAt, &r.appliedAt, &r.startedAt)
	log.External, r.isHistorySlow = unique.Make(decoder.Labels()), decoder.Bool()
	r.health = ruleeval.Health{FinishedAt: time.UnixMilli(decoder.Varint()).UTC(), Duration: time.Duration(decoder.Varint())}
	if text := decoder.Text(); text != "" {
		r.health.Err, r.health.FailingSince = errors.New(text), r.health.FinishedAt
	}
	log.FirstSequence = decoder.Uvarint()
	for range decoder.Count() {
		name := decoder.Text()
		log.Cursors[name] = decoder.Uvarint()
	}
}

// lagEncoder sorts the limits of each LagReport once. It must know the report of a rule before it encodes that.
type lagEncoder map[*gate.LagReport][]identifiedLimits

type identifiedLimits struct {
	id gate.ProducerID
	gate.ProducerLimits
}

func (e lagEncoder) addReport(report *gate.LagReport) {
	if _, found := e[report]; found || report == nil {
		return
	}
	var sorted []identifiedLimits
	for id, limits := range report.Limits {
		sorted = append(sorted, identifiedLimits{id, limits})
	}
	slices.SortFunc(sorted, func(a, b identifiedLimits) int {
		return cmp.Or(cmp.Compare(a.CompleteThrough, b.CompleteThrough), cmp.Compare(a.id, b.id))
	})
	e[report] = sorted
}

// encodeLag appends the limits of the producers with a deferred step of the rule. Beyond the
// maxSavedLimits that are furthest behind, the next evaluator repeats those steps for all producers.
func (e lagEncoder) encodeLag(encoder *wire.Encoder, state *alertRule) {
	deferred, deferredAfter := e[state.lag], state.deferredAfter
	count, _ := slices.BinarySearchFunc(deferred, state.appliedAt, func(limits identifiedLimits, appliedAt int64) int {
		return cmp.Compare(limits.CompleteThrough, appliedAt)
	})
	if count > maxSavedLimits && !state.rule.WaitsForAllProducers() {
		omittedAfter := max(deferred[maxSavedLimits].GetReplayStart(state.appliedAt), state.startedAt)
		deferredAfter = min(cmp.Or(deferredAfter, omittedAfter), omittedAfter)
	}
	encoder.Varint(deferredAfter)
	encoder.Count(min(count, maxSavedLimits))
	for _, limits := range deferred[:min(count, maxSavedLimits)] {
		encoder.Uint64(uint64(limits.id))
		encodeTimes(encoder, limits.CompleteThrough, limits.DecidedThrough)
		encoder.Text(limits.Instance)
	}
}

func (r *alertRule) decodeLag(decoder *wire.Decoder) {
	r.deferredAfter = decoder.Varint()
	for range decoder.Count() {
		id, limits := gate.ProducerID(decoder.Uint64()), gate.ProducerLimits{}
		decodeTimes(decoder, &limits.CompleteThrough, &limits.DecidedThrough)
		limits.Instance = decoder.Text()
		r.lag.Limits[id] = limits
	}
}

func encodeTimes(encoder *wire.Encoder, times ...int64) {
	for _, value := range times {
		encoder.Varint(value)
	}
}

func decodeTimes(decoder *wire.Decoder, times ...*int64) {
	for _, target := range times {
		*target = decoder.Varint()
	}
}

func encodeAlertKey(encoder *wire.Encoder, key serieskey.Hash) {
	encoder.Uint64(key.Hi)
	encoder.Uint64(key.Lo)
}

func decodeAlertKey(decoder *wire.Decoder) serieskey.Hash {
	return serieskey.Hash{Hi: decoder.Uint64(), Lo: decoder.Uint64()}
}

func decodeAlertState(decoder *wire.Decoder) AlertState {
	state := AlertState(decoder.Byte())
	if state > StateFiring {
		decoder.Failf("alert state %d", state)
	}
	return state
}

func (a *alert) encodeState(encoder *wire.Encoder) {
	encoder.Uint64(a.SourceHash)
	encoder.Byte(byte(a.state))
	encoder.Byte(byte(a.savedState))
	encodeTimes(encoder, a.activeAt, a.firedAt, a.keepFiringSince, a.seenAt, a.appliedAt, a.resolvedAt)
	encoder.Float64(a.value)
	partition.EncodeHistograms(encoder, []*histogram.FloatHistogram{a.histogram})
}

// decodeState requires the key.
func (a *alert) decodeState(decoder recordDecoder) {
	a.alertLabels = decoder.decodeLabelsReference(a.key)
	a.state, a.savedState = decodeAlertState(decoder.Decoder), decodeAlertState(decoder.Decoder)
	decodeTimes(decoder.Decoder, &a.activeAt, &a.firedAt, &a.keepFiringSince, &a.seenAt, &a.appliedAt, &a.resolvedAt)
	a.value = decoder.Float64()
	if histograms := partition.DecodeHistograms(decoder.Decoder, 1); histograms != nil {
		a.histogram = histograms[0]
	}
}

func (d *recordDiff) putChange(key recordKey, hash uint64, put *notifier.Change) {
	d.putLabels(put.Key, &put.AlertLabels)
	d.putLazyRecord(key, hash, func(encoder *wire.Encoder) {
		encodeAlertKey(encoder, put.Key)
		saved := alert{alertLabels: put.AlertLabels, value: put.Value, histogram: put.Histogram, seenAt: put.SeenAt, firedAt: put.FiredAt, resolvedAt: put.ResolvedAt}
		saved.encodeState(encoder)
		encoder.Labels(put.External.Value())
	})
}

func decodeChange(decoder recordDecoder) notifier.Change {
	saved := alert{key: decodeAlertKey(decoder.Decoder)}
	saved.decodeState(decoder)
	return notifier.Change{Alert: saved.getFiring(), External: unique.Make(decoder.Labels())}
}

func (o *ruleOutput) encode(encoder *wire.Encoder) {
	encoder.Count(len(o.points))
	for i := range o.points {
		point := &o.points[i]
		encodeAlertKey(encoder, point.key)
		encoder.Uint64(point.SourceHash)
		encoder.Varint(point.time)
		encoder.Float64(point.activeSince)
		encoder.Byte(byte(point.previous))
		encoder.Byte(byte(point.state))
	}
	encoder.Count(len(o.markers))
	for _, marker := range o.markers {
		encoder.Labels(marker.Labels)
		encoder.Varint(marker.Timestamp)
		encoder.Float64(marker.Value)
	}
}

func (r *alertRule) decodeOutput(decoder recordDecoder, sequence uint64) ruleOutput {
	output := ruleOutput{state: r, sequence: sequence}
	for range decoder.Count() {
		point := statePoint{key: decodeAlertKey(decoder.Decoder)}
		point.alertLabels, point.time, point.activeSince = decoder.decodeLabelsReference(point.key), decoder.Varint(), decoder.Float64()
		point.previous, point.state = decodeAlertState(decoder.Decoder), decodeAlertState(decoder.Decoder)
		output.points = append(output.points, point)
	}
	for range decoder.Count() {
		output.markers = append(output.markers, ingest.Sample{Labels: decoder.Labels(), Timestamp: decoder.Varint(), Value: decoder.Float64()})
	}
	return output
}
