package ruleset

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/topology"
)

const (
	DocumentKey = "rules"
	// Version 1 had no LaterRules, no ExternalLabels, and no times in alert rules.
	documentVersion = 2
	// namespacesVersion is that of a document with Namespaces. It needs topology.ClusterVersion5.
	namespacesVersion = 3
	// MaxCatchUpAge bounds, in milliseconds of event time, the missed steps that a rule evaluates afterwards.
	MaxCatchUpAge     = 24 * 3600_000
	EndedRuleLifetime = MaxCatchUpAge + topology.MaxLatenessLimit
	// InitialHistory is how far before its load, in milliseconds, a new recorded name has points.
	InitialHistory = 600_000
)

// Definition is one rule of a rule file, with the settings of its group.
type Definition struct {
	File        string        `json:"file"`
	Line        int           `json:"line"`
	Group       string        `json:"group"`
	Interval    time.Duration `json:"interval,omitempty"`
	QueryOffset time.Duration `json:"queryOffset,omitempty"`
	Limit       int           `json:"limit,omitempty"`
	// IsInNamespace marks a rule of Document.Namespaces. File is then its namespace, and Line is 0.
	IsInNamespace bool `json:"isInNamespace,omitempty"`

	Name          string            `json:"name"`
	IsRecording   bool              `json:"isRecording,omitempty"`
	Expression    string            `json:"expression"`
	For           time.Duration     `json:"for,omitempty"`
	KeepFiringFor time.Duration     `json:"keepFiringFor,omitempty"`
	Labels        map[string]string `json:"labels,omitempty"`
	Annotations   map[string]string `json:"annotations,omitempty"`

	// ID is empty in a rule set that was loaded before topology.ClusterVersion2. listIDs then derives it.
	ID string `json:"id,omitempty"`
	// A rule has steps at the times in (Since, Until]. Since is 0 if the rule was loaded
	// before the first watermark. Until is 0 for a current rule, and set for one that a
	// reload removed, or whose recorded points it changed.
	Since int64 `json:"since,omitempty"`
	Until int64 `json:"until,omitempty"`
	// LoadWatermark is set if a recording rule has replaced steps that a query offset held back. The readers' steps through it miss its points.
	LoadWatermark int64 `json:"loadWatermark,omitempty"`
	// LoadedAt is the clock when the rule was first loaded. Much earlier steps are history.
	LoadedAt int64 `json:"loadedAt,omitempty"`
	// LaterRules holds the points keys of the recording rules that the rule reads, and that
	// do not precede it. A reload that changes them ends a recording rule, so that its
	// earlier points stay the same. It also holds such alert rules, as formatLaterAlert prints them.
	LaterRules []string `json:"laterRules,omitempty"`
	// Revisions holds the recent earlier definitions of an alert rule, oldest first, from topology.ClusterVersion2 on.
	Revisions []Revision `json:"revisions,omitempty"`
}

// Document is the cluster's rule set, as JSON in the metadata log, which checksums it.
type Document struct {
	Version int `json:"version"`
	// Digest identifies the rules of the loaded files and the next fields, whatever the file paths. It is empty until files are loaded.
	Digest           string   `json:"digest"`
	AlertmanagerURLs []string `json:"alertmanagerUrls,omitempty"`
	// AlertmanagerSource is the node that has AlertmanagerURLs in its flags, or 0 if that is not known.
	AlertmanagerSource topology.NodeID   `json:"alertmanagerSource,omitempty"`
	ExternalLabels     map[string]string `json:"externalLabels,omitempty"`
	Rules              []Definition      `json:"rules"`
	// Namespaces holds the groups of the ruler API. Their rules follow those of the files.
	Namespaces Namespaces `json:"namespaces,omitempty"`
	// Loads holds the last load of each node that has changed the rule set, from topology.ClusterVersion3 on.
	Loads map[topology.NodeID]loadRecord `json:"loads,omitempty"`
	// OffsetsSince is the time after which recording rules follow their query offsets. While it is nil they
	// ignore those, as the nodes before topology.ClusterVersion2 do.
	OffsetsSince *int64 `json:"offsetsSince,omitempty"`
	// Start is a document of its own.
	Start StartDocument `json:"-"`
}

func newDocument(definitions []Definition, config LoaderConfig) Document {
	// Without external labels the digest is that of version 1, so an upgrade is no reload.
	digested := []any{stripDefinitions(definitions), config.AlertmanagerURLs}
	if len(config.ExternalLabels) > 0 {
		digested = append(digested, config.ExternalLabels)
	}
	return Document{
		Version: documentVersion, Digest: computeDigest(digested...), Rules: definitions,
		AlertmanagerURLs: config.AlertmanagerURLs, ExternalLabels: config.ExternalLabels,
	}
}

func (d *Document) getFilesDigest() string { return computeDigest(stripDefinitions(d.Rules)) }

// stripDefinitions returns definitions without their locations, and without what a load adds.
func stripDefinitions(definitions []Definition) []Definition {
	stripped := make([]Definition, len(definitions))
	for i, definition := range definitions {
		definition.File, definition.Line, definition.ID, definition.Revisions = "", 0, "", nil
		definition.Since, definition.LoadWatermark, definition.LoadedAt, definition.LaterRules = 0, 0, 0, nil
		stripped[i] = definition
	}
	return stripped
}

// decodeDocument returns an empty document if encoded is empty.
func decodeDocument(encoded []byte) (decoded Document, err error) {
	if len(encoded) == 0 {
		return decoded, nil
	}
	switch err = json.Unmarshal(encoded, &decoded); {
	case err != nil || decoded.Version == documentVersion || decoded.Version == namespacesVersion:
	case decoded.Version == 1:
		err = decoded.setLaterRules(false)
	default:
		err = fmt.Errorf("the rule set has format version %d, and this node reads up to version %d", decoded.Version, namespacesVersion)
	}
	return decoded, err
}

// encode sets the oldest version that has the fields of d.
func (d *Document) encode() []byte {
	if d.Version = documentVersion; len(d.Namespaces) > 0 {
		d.Version = namespacesVersion
	}
	encoded, _ := json.Marshal(d) // Strings, integers and their containers always marshal.
	return encoded
}

func (d *Definition) formatLocation() string {
	if d.IsInNamespace {
		return fmt.Sprintf("namespace %q, group %q", d.File, d.Group)
	}
	return fmt.Sprintf("%s:%d", d.File, d.Line)
}

func (d *Document) setLaterRules(includesAlerts bool) error {
	set, err := NewSet(*d)
	if err != nil {
		return err
	}
	for i, keys := range set.listLaterRules(includesAlerts) {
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
