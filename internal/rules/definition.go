package rules

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/topology"
)

const (
	documentKey = "rules"
	// Version 1 had no LaterRules, no ExternalLabels, and no times in alert rules.
	documentVersion = 2
	// maxBacklog bounds, in milliseconds of event time, the missed steps that a rule evaluates afterwards.
	maxBacklog        = 24 * 3600_000
	endedRuleLifetime = maxBacklog + topology.MaxLatenessLimit
	// initialHistory is how far before its load, in milliseconds, a new recorded name has points.
	initialHistory = 600_000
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

	// A rule has steps at the times in (Since, Until]. Since is 0 if the rule was loaded
	// before the first watermark. Until is 0 for a current rule, and set for one that a
	// reload removed, or whose recorded points it changed.
	Since int64 `json:"since,omitempty"`
	Until int64 `json:"until,omitempty"`
	// LoadedAt is the clock when the rule was first loaded. Much earlier steps are history.
	LoadedAt int64 `json:"loadedAt,omitempty"`
	// LaterRules holds the points keys of the recording rules that the rule reads, and that
	// do not precede it. A reload that changes them ends a recording rule, so that its
	// earlier points stay the same.
	LaterRules []string `json:"laterRules,omitempty"`
}

// document is the cluster's rule set, as JSON in the metadata log, which checksums it.
type document struct {
	Version int `json:"version"`
	// Digest identifies the loaded rules and the other fields, whatever the file paths.
	Digest           string            `json:"digest"`
	AlertmanagerURLs []string          `json:"alertmanagerUrls,omitempty"`
	ExternalLabels   map[string]string `json:"externalLabels,omitempty"`
	Rules            []Definition      `json:"rules"`
}

func newDocument(definitions []Definition, config Config) document {
	located := make([]Definition, len(definitions))
	for i, definition := range definitions {
		definition.File, definition.Line = "", 0
		located[i] = definition
	}
	// Without external labels the digest is that of version 1, so an upgrade is no reload.
	digested := []any{located, config.AlertmanagerURLs}
	if len(config.ExternalLabels) > 0 {
		digested = append(digested, config.ExternalLabels)
	}
	return document{
		Version: documentVersion, Digest: computeDigest(digested...), Rules: definitions,
		AlertmanagerURLs: config.AlertmanagerURLs, ExternalLabels: config.ExternalLabels,
	}
}

// decodeDocument returns an empty document if encoded is empty.
func decodeDocument(encoded []byte) (decoded document, err error) {
	if len(encoded) == 0 {
		return decoded, nil
	}
	switch err = json.Unmarshal(encoded, &decoded); {
	case err != nil || decoded.Version == documentVersion:
	case decoded.Version == 1:
		err = decoded.setLaterRules()
	default:
		err = fmt.Errorf("the rule set has format version %d, and this node reads up to version %d", decoded.Version, documentVersion)
	}
	return decoded, err
}

func (d *document) setLaterRules() error {
	set, err := newRuleSet(*d)
	if err != nil {
		return err
	}
	for i, keys := range set.listLaterRules() {
		d.Rules[i].LaterRules = keys
	}
	return nil
}

// computeDigest hashes the JSON form of values.
func computeDigest(values ...any) string {
	encoded, _ := json.Marshal(values) // Strings, integers and their containers always marshal.
	return strconv.FormatUint(xxh3.Hash(encoded), 36)
}

// getStepInterval returns the group's interval in milliseconds, by default one pane.
func (d *Definition) getStepInterval() int64 {
	return cmp.Or(d.Interval.Milliseconds(), topology.PaneWidth)
}

// getPointsKey identifies, with LaterRules, everything that determines the points of a recording rule.
func (d *Definition) getPointsKey() string {
	return computeDigest(d.Name, d.Expression, d.Labels, d.getStepInterval(), d.Limit)
}

// getContinuityKey is equal for a rule and its unchanged successor.
func (d *Definition) getContinuityKey(id string) string {
	if d.IsRecording {
		return computeDigest(d.getPointsKey(), d.LaterRules)
	}
	return id
}

// prepareToReplace sets the times of the rules of d. An unchanged rule of previous keeps
// its own. Any other ends at the watermark, and stays in the document for as long as its
// points may have to be stored, or its alerts resolved.
func (d *document) prepareToReplace(previous *ruleSet, watermark int64, now time.Time) error {
	if err := d.setLaterRules(); err != nil {
		return err
	}
	current, isKept := map[string]*rule{}, map[string]bool{}
	for _, member := range previous.rules {
		current[member.getContinuityKey(member.id)] = member
	}
	for i, id := range listIDs(d.Rules) {
		definition := &d.Rules[i]
		key := definition.getContinuityKey(id)
		isKept[key], definition.LoadedAt = true, now.UnixMilli()
		switch unchanged := current[key]; {
		case unchanged != nil:
			definition.Since, definition.LoadedAt = unchanged.Since, unchanged.LoadedAt
		case !definition.IsRecording:
			definition.Since = max(0, watermark-definition.QueryOffset.Milliseconds())
		case previous.recordings[definition.Name] != nil || previous.isReadByRecording(definition.Name):
			definition.Since = watermark // Earlier points would change those of other rules.
		default:
			definition.Since = max(0, watermark-initialHistory)
		}
	}
	for _, member := range previous.allRules {
		if isKept[member.getContinuityKey(member.id)] && (member.Until == 0 || !member.IsRecording) {
			continue
		}
		ended := member.Definition
		ended.Until = cmp.Or(ended.Until, watermark)
		if ended.Until > max(ended.Since, watermark-endedRuleLifetime) {
			d.Rules = append(d.Rules, ended)
		}
	}
	return nil
}

// isReadByRecording reports whether a current or ended recording rule can select a metric name.
func (s *ruleSet) isReadByRecording(name string) bool {
	selectsName := func(matchers []*labels.Matcher) bool { return canSelectLabel(matchers, model.MetricNameLabel, name) }
	return slices.ContainsFunc(s.allRules, func(reader *rule) bool {
		return reader.IsRecording && slices.ContainsFunc(reader.selectors, selectsName)
	})
}
