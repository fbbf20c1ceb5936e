package ruleset

import (
	"encoding/json"
)

const StartDocumentKey = "rules-start"

// StartDocument bounds the Since of all rules, present and future, in a cluster that began with an import or a restore.
type StartDocument struct {
	RecordingSince int64 `json:"recordingSince"`
	AlertSince     int64 `json:"alertSince"`
}

// applyStart applies an encoded StartDocument, which may be empty, to the rules of d.
func (d *document) applyStart(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	var start StartDocument
	err := json.Unmarshal(encoded, &start)
	for i := range d.Rules {
		if definition := &d.Rules[i]; definition.IsRecording {
			// The imported points end one query offset before the imported samples.
			definition.Since = max(definition.Since, start.RecordingSince-max(0, definition.QueryOffset.Milliseconds()))
		} else {
			definition.Since = max(definition.Since, start.AlertSince-definition.QueryOffset.Milliseconds())
		}
	}
	return err
}
