package otlp

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/ingest/batch"
	"panedb/internal/topology"
)

// The labels of a scope, named as in OpenTelemetry's specification.
const (
	scopeLabelPrefix    = "otel_scope_"
	scopeNameLabel      = scopeLabelPrefix + "name"
	scopeVersionLabel   = batch.ScopeVersionLabel
	scopeSchemaURLLabel = batch.ScopeSchemaURLLabel
)

// scope is one ScopeMetrics message.
type scope struct {
	pcommon.InstrumentationScope
	schemaURL string
	// hash omits the version and the schema URL.
	hash uint64
	// typeHash is hashAmbiguousTypes of the attributes.
	typeHash uint64
	// labelBytes estimates the labels that each series gets from the scope.
	labelBytes int
	// hasSeveralWriters is that of Delta.
	hasSeveralWriters bool
}

// multiWriterComponents of the Collector aggregate each client or input by itself, and give the results equal resources and times.
var multiWriterComponents = []string{"statsdreceiver", "countconnector", "sumconnector"}

func newScope(source pmetric.ScopeMetrics) *scope {
	s := &scope{InstrumentationScope: source.Scope(), schemaURL: source.SchemaUrl()}
	s.hash, s.typeHash = hashTexts(0, s.Name()), hashAmbiguousTypes(s.Attributes(), func(string) bool { return false })
	for name, value := range s.Attributes().All() {
		s.hash += hashAttribute(name, value)
	}
	s.labelBytes = 3*(labelBytes+len(scopeLabelPrefix)) + len(s.Name()) + len(s.Version()) + len(s.schemaURL) + measureAttributes(s.Attributes())
	s.hasSeveralWriters = isMultiWriterScope(s.Name())
	return s
}

// HasSeveralWriters returns Delta.HasSeveralWriters of the points of a series that has the label of its scope.
func HasSeveralWriters(series labels.Labels) bool {
	return isMultiWriterScope(series.Get(scopeNameLabel))
}

func isMultiWriterScope(name string) bool {
	return isCollectorComponent(name) && slices.Contains(multiWriterComponents, path.Base(name))
}

// isCollectorComponent reports whether the scope name is a part of the OpenTelemetry Collector. Its version
// is then that of the binary, so no process has two, and an upgrade changes it but not the resources.
func isCollectorComponent(name string) bool {
	return strings.HasPrefix(name, "github.com/open-telemetry/opentelemetry-collector-contrib/") || strings.HasPrefix(name, "otelcol/")
}

// addLabels does not depend on the order of the attributes.
func (s *scope) addLabels(target map[string]string) {
	target[scopeNameLabel] = s.Name()
	if !isCollectorComponent(s.Name()) {
		target[scopeVersionLabel], target[scopeSchemaURLLabel] = s.Version(), s.schemaURL
	}
	var attributes []labels.Label
	for name, value := range s.Attributes().All() {
		attributes = append(attributes, labels.Label{Name: name, Value: value.AsString()})
	}
	slices.SortFunc(attributes, func(left, right labels.Label) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.Value, right.Value))
	})
	for _, attribute := range attributes {
		name := getLabelName(scopeLabelPrefix + attribute.Name)
		if name == scopeNameLabel || name == scopeVersionLabel || name == scopeSchemaURLLabel {
			name = model.ExportedLabelPrefix + name
		}
		if previous := target[name]; previous != "" {
			attribute.Value = previous + valueSeparator + attribute.Value
		}
		target[name] = attribute.Value
	}
}

// valueSeparator is what the translator puts between the values of attributes that get one label name.
const valueSeparator = ";"

// labelSource is everything but a point's attributes that its labels depend on.
type labelSource struct {
	resource *resource
	scope    *scope // nil adds no label
	isDelta  bool
}

// setLabelSource makes the translator add the labels of source to each point that has no attribute of their name.
func (t *translation) setLabelSource(source labelSource) {
	if source == t.labelSource {
		return
	}
	t.labelSource = source
	source.collectLabels(t.settings.ExternalLabels)
}

// collectLabels replaces the contents of added by the labels of s.
func (s labelSource) collectLabels(added map[string]string) {
	clear(added)
	for _, label := range s.resource.labels {
		added[label.Name] = label.Value
	}
	if s.scope != nil {
		s.scope.addLabels(added)
	}
	if s.isDelta {
		added[topology.TemporalityLabel] = topology.DeltaTemporality
	}
	maps.DeleteFunc(added, func(_, value string) bool { return value == "" })
}

// setLabels prepares the translation of p. Its labels depend on nothing but its resource, its scope and itself.
func (t *translation) setLabels(p *point) {
	t.setLabelSource(labelSource{p.resource, p.scope, p.isDelta})
	exportAttributes(p.data.Attributes(), func(attribute string, value pcommon.Value) bool {
		name := t.translateName(attribute)
		addedValue, isAdded := t.settings.ExternalLabels[name.label]
		switch {
		case !isAdded:
			return name.label == topology.TemporalityLabel || p.isGeneratedLabel(name.label)
		case name.isPromoted:
			// Another value replaces that of the resource. An equal one would look like no attribute.
			return value.AsString() == addedValue
		}
		return !name.isReplica
	})
}

// isGeneratedLabel reports whether the translator would overwrite a label of this name.
func (i *instrument) isGeneratedLabel(name string) bool {
	return name == model.MetricNameLabel ||
		name == model.BucketLabel && i.metric.Type() == pmetric.MetricTypeHistogram ||
		name == model.QuantileLabel && i.metric.Type() == pmetric.MetricTypeSummary
}

// exportAttributes gives the prefix exported_, as a scrape does, to each attribute for which isColliding is true.
func exportAttributes(attributes pcommon.Map, isColliding func(name string, value pcommon.Value) bool) {
	var names []string
	for name, value := range attributes.All() {
		if isColliding(name, value) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		exportedName := name
		for isTaken := true; isTaken; _, isTaken = attributes.Get(exportedName) {
			exportedName = model.ExportedLabelPrefix + exportedName
		}
		value, _ := attributes.Get(name)
		attributes.PutStr(exportedName, value.AsString())
		attributes.Remove(name)
	}
}

// translatedName describes the label that an attribute becomes.
type translatedName struct {
	label                 string
	isReplica, isPromoted bool
	// canNameSender is set for promotedLabels and Options.SenderLabels.
	canNameSender bool
}

// maxCachedNames bounds Request.names, whose memory is not charged.
const maxCachedNames = 256

func (r *Request) translateName(attribute string) translatedName {
	name, isCached := r.names[attribute]
	if !isCached {
		label := getLabelName(attribute)
		isPromoted := slices.Contains(promotedLabels, label)
		name = translatedName{label, r.output.IsReplicaLabel([]byte(label)), isPromoted, isPromoted || slices.Contains(r.options.SenderLabels, label)}
		if len(r.names) < maxCachedNames {
			r.names[attribute] = name
		}
	}
	return name
}

// getLabelName returns "" for an attribute that the translator refuses.
func getLabelName(attribute string) string {
	name, _ := labelNamer.Build(attribute)
	return name
}
