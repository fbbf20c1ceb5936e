package ruleset

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"panedb/internal/topology"
)

// StartDocumentKey names the StartDocument.
const StartDocumentKey = "rules-start"

// StartDocument bounds the Since of all rules, present and future, in a cluster that began with an import or a restore.
type StartDocument struct {
	RecordingSince int64 `json:"recordingSince"`
	AlertSince     int64 `json:"alertSince"`
	// RestoredThrough is the newest restored timestamp. Any sample after it and RecordingSince, and through AlertSince, is a sender's.
	RestoredThrough int64 `json:"restoredThrough,omitempty"`

	// ImportedThrough is the newest end of the imports that have finished before the first watermark.
	ImportedThrough int64 `json:"importedThrough,omitempty"`

	// MinAlertTime is AlertSince for a cluster that has yet to restore the backup in its target, or for a tenant whose
	// first alert rules follow an import. It says nothing of the tenant's own imports.
	MinAlertTime int64 `json:"minAlertTime,omitempty"`

	// The fields below need topology.ClusterVersion3.

	// Names holds the recorded names of the restored backup.
	Names map[string]RestoredName `json:"names,omitempty"`
	// IsAdopted reports that the rule set continues the backup's rules of Names, whose watermark is RecordingSince.
	IsAdopted bool `json:"isAdopted,omitempty"`
	// AdoptedSourceID, while IsAdopted, identifies the cluster of that backup, or is empty.
	AdoptedSourceID string `json:"adoptedSourceId,omitempty"`
}

// RestoredName says how far a backup has the points of one recorded name as samples.
type RestoredName struct {
	Boundary int64 `json:"boundary"`
	// IrregularTime is the last time at which the name may have a sample of a client, or 0.
	IrregularTime int64 `json:"irregularTime,omitempty"`
	// FailedSteps holds, by Rule.PointsKey, the failed steps that decide the stale markers after Boundary.
	FailedSteps map[string][]int64 `json:"failedSteps,omitempty"`
}

// RecordingRules is the part of a rule set that determines recorded points. Backups hold it as JSON.
type RecordingRules struct {
	// Definitions holds the current and the ended recording rules.
	Definitions  []Definition `json:"definitions,omitempty"`
	OffsetsSince *int64       `json:"offsetsSince,omitempty"`
}

// GetAdoptedWatermark returns the watermark of the backup whose rules were adopted, or 0.
func (d StartDocument) GetAdoptedWatermark() int64 {
	if d.IsAdopted {
		return d.RecordingSince
	}
	return 0
}

// AwaitsWatermark reports whether an alert rule has no step before the watermark at which it is first evaluated. MinAlertTime only delays that.
func (d StartDocument) AwaitsWatermark(alert *Rule) bool {
	return alert.Since == 0 || d.MinAlertTime > d.AlertSince && alert.Since == d.MinAlertTime-alert.QueryOffset.Milliseconds()
}

// applyStart applies an encoded StartDocument, which may be empty, to the rules of d.
func (d *Document) applyStart(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	err := json.Unmarshal(encoded, &d.Start)
	for i := range d.Rules {
		definition := &d.Rules[i]
		// Imported points end one query offset before the imported samples.
		offset := definition.QueryOffset.Milliseconds()
		switch restored, isRestored := d.Start.Names[definition.Name]; {
		case !definition.IsRecording:
			definition.Since = max(definition.Since, max(d.Start.AlertSince, d.Start.MinAlertTime)-offset)
		case !isRestored:
			definition.Since = max(definition.Since, d.Start.RecordingSince-max(0, offset))
		case !d.Start.IsAdopted:
			definition.Since = max(definition.Since, restored.Boundary-max(0, offset))
		}
	}
	return err
}

// GetRecordingRules returns the argument of AdoptRules for a backup of s.
func (s *Set) GetRecordingRules() RecordingRules {
	return RecordingRules{slices.DeleteFunc(slices.Clone(s.Rules), func(d Definition) bool { return !d.IsRecording }), s.OffsetsSince}
}

// AdoptRules changes the rule set as if the cluster had run adopted through watermark, and had loaded its own rules then.
func (s *Store) AdoptRules(ctx context.Context, adopted RecordingRules, watermark int64, now time.Time) error {
	previous, err := NewSet(Document{Rules: adopted.Definitions, OffsetsSince: adopted.OffsetsSince})
	for isReplaced := false; err == nil && !isReplaced; {
		if _, err := s.documents.SyncDocuments(ctx); err != nil {
			return err
		}
		current := s.GetInstalledRuleSet()
		own := current.Set.Document
		own.Rules = slices.Clone(own.Rules[:len(current.Set.CurrentRules)])
		if err := own.prepareToReplace(previous, topology.Published{Epoch: topology.Epoch{Watermark: watermark}}, now, func(*Rule) bool { return false }); err != nil {
			return err
		}
		isReplaced, err = s.documents.ReplaceDocument(ctx, DocumentKey, current.encoded, own.encode())
	}
	return err
}
