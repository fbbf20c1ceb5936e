package rules

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/topology"
)

const (
	documentKey     = "rules"
	documentVersion = 1
)

// Definition is one rule of a rule file, with the settings of its group.
type Definition struct {
	File        string        `json:"file"`
	Line        int           `json:"line"`
	Group       string        `json:"group"`
	Interval    time.Duration `json:"interval,omitempty"`
	QueryOffset time.Duration `json:"queryOffset,omitempty"`
	Limit       int           `json:"limit,omitempty"`

	Name          string            `json:"name"`
	IsRecording   bool              `json:"isRecording,omitempty"`
	Expression    string            `json:"expression"`
	For           time.Duration     `json:"for,omitempty"`
	KeepFiringFor time.Duration     `json:"keepFiringFor,omitempty"`
	Labels        map[string]string `json:"labels,omitempty"`
	Annotations   map[string]string `json:"annotations,omitempty"`

	// A recording rule has points at the times in (Since, Until]. Until is 0 for a
	// current rule, and set for one that a reload changed or removed.
	Since int64 `json:"since,omitempty"`
	Until int64 `json:"until,omitempty"`
	// HiddenNames holds the recorded names that the rule's wildcard selectors do not
	// see, because they depend on the rule. A reload that changes them ends the rule,
	// so that its earlier points stay the same.
	HiddenNames []string `json:"hiddenNames,omitempty"`
}

// document is the cluster's rule set, as JSON in the metadata log, which checksums it.
type document struct {
	Version int `json:"version"`
	// Digest identifies the loaded rules and AlertmanagerURLs, whatever the file paths.
	Digest           string       `json:"digest"`
	AlertmanagerURLs []string     `json:"alertmanagerUrls,omitempty"`
	Rules            []Definition `json:"rules"`
}

func newDocument(definitions []Definition, alertmanagerURLs []string) document {
	located := make([]Definition, len(definitions))
	for i, definition := range definitions {
		definition.File, definition.Line = "", 0
		located[i] = definition
	}
	return document{Version: documentVersion, Digest: computeDigest(located, alertmanagerURLs), AlertmanagerURLs: alertmanagerURLs, Rules: definitions}
}

// decodeDocument returns an empty document if encoded is empty.
func decodeDocument(encoded []byte) (decoded document, err error) {
	if len(encoded) == 0 {
		return decoded, nil
	}
	if err = json.Unmarshal(encoded, &decoded); err == nil && decoded.Version != documentVersion {
		err = fmt.Errorf("the rule set has format version %d, and this node reads version %d", decoded.Version, documentVersion)
	}
	return decoded, err
}

// computeDigest hashes the JSON form of values.
func computeDigest(values ...any) string {
	encoded, _ := json.Marshal(values) // Strings, integers and their containers always marshal.
	return strconv.FormatUint(xxh3.Hash(encoded), 36)
}

// getStepInterval returns the group's interval, rounded up to whole panes.
func (d *Definition) getStepInterval() int64 {
	return max(1, (d.Interval.Milliseconds()+topology.PaneWidth-1)/topology.PaneWidth) * topology.PaneWidth
}

// getPointsDigest identifies everything that determines the points of a recording rule.
func (d *Definition) getPointsDigest() string {
	return computeDigest(d.Name, d.Expression, d.Labels, d.getStepInterval(), d.Limit, d.HiddenNames)
}

// succeed prepares d to replace previous at a watermark. An unchanged recording
// rule keeps its start. A changed or removed one ends at the watermark, and
// stays in the document for as long as its points may still have to be stored.
func (d *document) succeed(previous *ruleSet, watermark int64) error {
	next, err := newRuleSet(*d)
	if err != nil {
		return err
	}
	current, previousNames := map[string]Definition{}, map[string]bool{}
	for _, definition := range previous.Rules {
		if definition.IsRecording {
			previousNames[definition.Name] = true
			if definition.Until == 0 {
				current[definition.getPointsDigest()] = definition
			}
		}
	}
	kept := map[string]bool{}
	for i := range d.Rules {
		definition := &d.Rules[i]
		if !definition.IsRecording {
			continue
		}
		definition.HiddenNames = next.listHiddenNames(next.rules[i])
		digest := definition.getPointsDigest()
		if unchanged, found := current[digest]; found {
			definition.Since, kept[digest] = unchanged.Since, true
		} else if previousNames[definition.Name] || previous.isReadByRecording(definition.Name) {
			// Earlier points would change those of its readers, and could form a cycle with them.
			definition.Since = watermark
		} else {
			definition.Since = max(0, watermark-topology.MaxLateness)
		}
	}
	for _, definition := range previous.Rules {
		if definition.IsRecording && definition.Until == 0 && !kept[definition.getPointsDigest()] {
			definition.Until = watermark
		}
		if definition.Until > max(definition.Since, topology.GetSettledTime(watermark)-maxRecordingBacklog) {
			d.Rules = append(d.Rules, definition)
		}
	}
	return nil
}

// maxRecordingBacklog bounds, in milliseconds, how far back missing final points are computed.
const maxRecordingBacklog = 6 * 3600_000

// roundDown returns the greatest multiple of interval that is at most time.
func roundDown(time, interval int64) int64 { return time - (time%interval+interval)%interval }
