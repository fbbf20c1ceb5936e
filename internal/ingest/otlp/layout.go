package otlp

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"panedb/internal/topology"
)

// labelLayout has the sorted labels of the plain points with one list of label names.
type labelLayout struct {
	labels []labels.Label
	// source is the one whose values labels has.
	source labelSource
	// These are indexes of labels. boundIndex is that of le or quantile.
	sourceIndexes         []int
	nameIndex, boundIndex int
	attributes            []layoutAttribute
}

type layoutAttribute struct {
	index int // of labelLayout.labels
	translatedName
	// textHash is the hashAttributeSource of most strings.
	textHash uint64
}

// layoutCache holds the layouts of one request. The zero value is empty.
type layoutCache struct {
	source       labelSource
	sourceLabels []labels.Label
	scratch      map[string]string
	// byKey has nil for names that are not plain. The first sourceLength bytes of key are for source.
	byKey        map[string]*labelLayout
	key          []byte
	sourceLength int
}

// maxLayoutCount and maxLayoutKeyBytes bound the memory of a layoutCache, which is not charged.
const maxLayoutCount, maxLayoutKeyBytes = 256, 2048

func appendName(key []byte, name string) []byte {
	return append(binary.AppendUvarint(key, uint64(len(name))), name...)
}

func (c *layoutCache) setSource(source labelSource) {
	if source == c.source {
		return
	}
	if c.scratch == nil {
		c.scratch, c.byKey = map[string]string{}, map[string]*labelLayout{}
	}
	source.collectLabels(c.scratch)
	c.source, c.sourceLabels, c.key = source, c.sourceLabels[:0], binary.AppendUvarint(c.key[:0], uint64(len(c.scratch)))
	for _, name := range slices.Sorted(maps.Keys(c.scratch)) {
		c.sourceLabels, c.key = append(c.sourceLabels, labels.Label{Name: name, Value: c.scratch[name]}), appendName(c.key, name)
	}
	c.sourceLength = len(c.key)
}

// findLayout returns nil unless each of attributes becomes a label of its own. boundLabel is le, quantile or empty.
// The result has the values of the last setSource.
func (c *layoutCache) findLayout(r *Request, boundLabel string, attributes []attribute) *labelLayout {
	c.key = appendName(c.key[:c.sourceLength], boundLabel)
	for index := range attributes {
		c.key = appendName(c.key, attributes[index].name)
	}
	layout, isCached := c.byKey[string(c.key)]
	if !isCached && len(c.byKey) < maxLayoutCount && len(c.key) <= maxLayoutKeyBytes {
		layout = c.buildLayout(r, boundLabel, attributes)
		c.byKey[string(c.key)] = layout
	}
	if layout != nil && layout.source != c.source {
		layout.source = c.source
		for position, index := range layout.sourceIndexes {
			layout.labels[index].Value = c.sourceLabels[position].Value
		}
	}
	return layout
}

func (c *layoutCache) buildLayout(r *Request, boundLabel string, attributes []attribute) *labelLayout {
	l := &labelLayout{labels: append(slices.Clone(c.sourceLabels), labels.Label{Name: model.MetricNameLabel})}
	if boundLabel != "" {
		l.labels = append(l.labels, labels.Label{Name: boundLabel})
	}
	for _, source := range attributes {
		name := r.translateName(source.name).label
		if name == "" || name == topology.TemporalityLabel {
			return nil
		}
		l.labels = append(l.labels, labels.Label{Name: name})
	}
	slices.SortFunc(l.labels, func(left, right labels.Label) int { return cmp.Compare(left.Name, right.Name) })
	for index := 1; index < len(l.labels); index++ {
		if l.labels[index].Name == l.labels[index-1].Name {
			return nil
		}
	}
	findIndex := func(name string) int {
		index, _ := slices.BinarySearchFunc(l.labels, name, func(label labels.Label, name string) int { return cmp.Compare(label.Name, name) })
		return index
	}
	l.nameIndex, l.boundIndex = findIndex(model.MetricNameLabel), findIndex(boundLabel)
	for _, label := range c.sourceLabels {
		l.sourceIndexes = append(l.sourceIndexes, findIndex(label.Name))
	}
	for _, source := range attributes {
		name := r.translateName(source.name)
		l.attributes = append(l.attributes, layoutAttribute{findIndex(name.label), name, hashAttributeSource(source.name, pcommon.ValueTypeStr, "text")})
	}
	return l
}
