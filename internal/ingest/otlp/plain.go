package otlp

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/topology"
)

// The translator takes microseconds for each point. A plain point bypasses it: that is a number
// whose family the translator has named before, and whose attributes each become a label of their own.

// family is what the translator makes of an instrument.
type family struct {
	name string
	metadata.Metadata
}

type familyKey struct {
	otlptranslator.Metric
	isDelta bool
}

const maxCachedFamilies, maxCachedFamilyBytes = 1 << 14, 256

// cachedFamilies holds results of a pure function, without their help texts.
var cachedFamilies, _ = lru.New[familyKey, family](maxCachedFamilies) // The size is valid.

func (i *instrument) getFamilyKey() familyKey {
	return familyKey{prometheusremotewrite.TranslatorMetricFromOtelMetric(i.metric), i.isDelta}
}

// setFamily also adds the metadata of source to the batch.
func (t *translation) setFamily(source *instrument, named family) {
	source.familyName, named.Help = named.name, source.metric.Description()
	t.output.AddMetadata(named.name, named.Metadata)
}

func cacheFamily(key familyKey, named family) {
	if len(key.Name)+len(key.Unit) <= maxCachedFamilyBytes {
		key.Name, key.Unit = strings.Clone(key.Name), strings.Clone(key.Unit)
		named.name, named.Unit, named.Help = strings.Clone(named.name), strings.Clone(named.Unit), ""
		cachedFamilies.ContainsOrAdd(key, named)
	}
}

// labelLayout has the sorted labels of the plain points with one source and one list of attribute names.
type labelLayout struct {
	source     labelSource
	attributes []string
	isPlain    bool
	labels     []labels.Label
	// positions has the index in labels of each attribute, and then of the metric name.
	positions []int

	// fingerprint is that of the points of instrument whose attributes are all texts without a valueSeparator.
	instrument  *instrument
	fingerprint uint64
}

// updateLayout makes t.layout that of attributes and t.labelSource.
func (t *translation) updateLayout(attributes pcommon.Map) {
	l, count := &t.layout, 0
	isCurrent := l.source == t.labelSource && len(l.attributes) == attributes.Len()
	for name := range attributes.All() {
		isCurrent = isCurrent && l.attributes[count] == name
		count++
	}
	if isCurrent {
		return
	}
	l.source, l.attributes, l.labels, l.positions, l.instrument, l.isPlain = t.labelSource, l.attributes[:0], l.labels[:0], l.positions[:0], nil, true
	var buffer [32]string
	names := buffer[:0]
	for attribute := range attributes.All() {
		name := t.translateName(attribute).label
		l.attributes, names, l.isPlain = append(l.attributes, attribute), append(names, name), l.isPlain && name != "" && name != topology.TemporalityLabel
	}
	l.labels, names = append(l.labels, t.sourceLabels...), append(names, model.MetricNameLabel)
	findLabel := func(name string) (int, bool) {
		return slices.BinarySearchFunc(l.labels, name, func(label labels.Label, name string) int { return cmp.Compare(label.Name, name) })
	}
	for _, name := range names {
		position, isTaken := findLabel(name)
		l.labels, l.isPlain = slices.Insert(l.labels, position, labels.Label{Name: name}), l.isPlain && !isTaken
		for index := range l.positions {
			if l.positions[index] >= position {
				l.positions[index]++
			}
		}
		l.positions = append(l.positions, position)
	}
}

// translatePlainPoint is translatePoint if p is plain. Otherwise it adds nothing to the batch, and returns false.
func (t *translation) translatePlainPoint(ctx context.Context, p *point) (isPlain bool) {
	data, isNumber := p.data.(pmetric.NumberDataPoint)
	if !isNumber || p.legacy != nil {
		return false
	}
	t.setLabelSource(labelSource{p.resource, p.scope, p.isDelta})
	l, index, hasOnlyTexts := &t.layout, 0, true
	if t.updateLayout(data.Attributes()); !l.isPlain {
		return false
	}
	if p.familyName == "" {
		named, isCached := cachedFamilies.Peek(p.getFamilyKey())
		if !isCached {
			return false
		}
		t.setFamily(p.instrument, named)
	}
	for _, attribute := range data.Attributes().All() {
		text := attribute.Str()
		if text == "" || strings.Contains(text, valueSeparator) {
			text, hasOnlyTexts = attribute.AsString(), false
		}
		l.labels[l.positions[index]].Value = text
		index++
	}
	l.labels[l.positions[index]].Value = p.familyName
	if l.instrument != p.instrument || !hasOnlyTexts {
		if l.fingerprint, l.instrument = t.computeFingerprint(p), nil; hasOnlyTexts {
			l.instrument = p.instrument
		}
	}
	rows := t.describePoint(p, l.fingerprint)
	rows.Start = len(t.output.Rows)
	series := t.output.BindSortedLabels(l.labels)
	t.output.AddFloat(&series, p.timestamp, getNumber(data))
	t.finishPoint(ctx, p, rows, nil)
	return true
}

func getNumber(data pmetric.NumberDataPoint) float64 {
	switch {
	case data.Flags().NoRecordedValue():
		return math.Float64frombits(value.StaleNaN)
	case data.ValueType() == pmetric.NumberDataPointValueTypeInt:
		return float64(data.IntValue())
	}
	return data.DoubleValue()
}
