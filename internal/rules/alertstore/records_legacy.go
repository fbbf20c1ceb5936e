package alertstore

import (
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/timeline"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// Nodes of release 0.4.0 read and write version 1 of the records, so all nodes do before topology.ClusterVersion3.
// It has no rows, so the next evaluator reads them all, and recomputes no alert before its last confirmed step.
//
//	header   = version:byte evaluatedAt appliedAt startedAt external:labels isHistorySlow health firstSequence cursors
//	lag      = deferredAfter count (producerID:8 completeThrough decidedThrough instance:text)*
//	alert    = snapshot
//	lastStep = confirmedThrough                                 of an alert that has ended
//
// The next evaluator repeats the steps after deferredAfter, unless that is 0, and after each completeThrough.
const legacyRecordsVersion = 1

// legacyLastStepAge is how long, in milliseconds, that release keeps a lastStep.
const legacyLastStepAge = 900_000

// RepeatsAwaitedSteps reports that the next evaluator can notify again, for all alerts of a rule, the steps after its Progress.AwaitedAfter.
func RepeatsAwaitedSteps(hasProducerLabels bool, version topology.ClusterVersion) bool {
	return !hasProducerLabels && version < topology.ClusterVersion3
}

// putLegacyAlerts is putAlerts.
func (d *Diff) putLegacyAlerts(state *State) {
	header, deferredAfter := state.Header, state.StartedAt
	if !state.HasProducerLabels { // That release defers no step of such a rule, so the awaited ones must be new to it.
		deferredAfter = max(state.StartedAt, min(state.Progress.AwaitedAfter, state.EvaluatedAt))
		header.EvaluatedAt = deferredAfter
	}
	header.SettledAt, header.StartedAt = header.EvaluatedAt, state.SettledAt
	d.putRecord(recordKey{kind: recordHeader}, func(encoder *wire.Encoder) { header.encode(encoder, legacyRecordsVersion, state.Log) })
	if deferredAfter < header.EvaluatedAt {
		d.putRecord(recordKey{kind: recordLegacyLag}, func(encoder *wire.Encoder) {
			encoder.Varint(deferredAfter)
			encoder.Count(0)
		})
	}
	for _, alert := range state.Alerts {
		if alert.GetStatus().State == timeline.Inactive {
			d.putRecord(recordKey{recordLegacyLastStep, alert.Key}, func(encoder *wire.Encoder) { encoder.Varint(alert.Phases[len(alert.Phases)-1].Since) })
			continue
		}
		d.putLabels(alert.Key, &alert.Labels.AlertLabels)
		d.putRecord(recordKey{recordLegacyAlert, alert.Key}, func(encoder *wire.Encoder) {
			encoder.Uint64(alert.Labels.SourceHash)
			snapshot{alert.GetStatus(), alert.Sample, alert.SeenAt, alert.ConfirmedThrough, 0}.encode(encoder)
		})
	}
}

// convertLegacyTimes takes a header with the three times of version 1, which has no deferred step.
func (h *Header) convertLegacyTimes() {
	evaluatedAt := max(h.EvaluatedAt, h.SettledAt)
	h.SettledAt = min(evaluatedAt, max(h.StartedAt, evaluatedAt-legacyLastStepAge))
	h.EvaluatedAt, h.StartedAt, h.Progress.AwaitedAfter = evaluatedAt, evaluatedAt, evaluatedAt
}

// deferLegacySteps lets any alert start after a time.
func (h *Header) deferLegacySteps(after int64) {
	if after != 0 && after < h.StartedAt {
		h.SettledAt, h.StartedAt, h.Progress.AwaitedAfter = min(h.SettledAt, after), after, after
	}
}

func (d *stateDecoder) decodeLegacyRecord(key recordKey) {
	switch key.kind {
	case recordLegacyLag:
		d.state.deferLegacySteps(d.Varint())
		for range d.Count() {
			_, completeThrough, _, _ := d.Uint64(), d.Varint(), d.Varint(), d.Text()
			d.state.deferLegacySteps(max(completeThrough, d.state.SettledAt))
		}
	case recordLegacyAlert:
		d.addLegacyAlert(d.decodeRow(key.id), d.decodeSnapshot())
	case recordLegacyLastStep:
		row := NewRowOfAlert(labels.EmptyLabels())
		row.Key = key.id
		d.addLegacyAlert(row, snapshot{confirmedThrough: d.Varint()})
	default:
		d.Failf("unknown kind")
	}
}

func (d *stateDecoder) addLegacyAlert(row Row, saved snapshot) {
	if d.legacyKeys[row.Key] {
		return
	}
	if d.legacyKeys[row.Key] = true; saved.State != timeline.Inactive {
		d.state.SettledAt = min(d.state.SettledAt, saved.confirmedThrough)
	}
	d.state.Alerts = append(d.state.Alerts, &Alert{
		Observation: timeline.Observation[*Identity]{Row: row, Sample: saved.Sample, SeenAt: saved.seenAt},
		Phases:      []timeline.Phase{{Since: saved.confirmedThrough, Status: saved.Status}}, ConfirmedThrough: saved.confirmedThrough,
	})
}
