package otlp

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// The names and the separator by which a caller finds the other series of a scraped target.
const (
	UpName            = "up"
	TargetInfoName    = targetInfoName
	ResourceHashLabel = resourceHashLabel
	ScopeLabelPrefix  = scopeLabelPrefix
	ValueSeparator    = valueSeparator
)

// PromotedLabels are those that each series gets from attributes of its resource. The caller must not change them.
var PromotedLabels = slices.Sorted(slices.Values(promotedLabels))

// Resource is one ResourceMetrics message.
type Resource = resource

// GetHash returns the value of ResourceHashLabel, which can be empty.
func (r *resource) GetHash() string { return r.hash }

// IsScraped reports whether the resource is a target of the Collector's prometheus receiver.
func (r *resource) IsScraped() bool { return r.isScraped }

// ListLabels returns the attributes as target_info has them, without job, instance, and the labels that a write sets or removes.
func (r *resource) ListLabels(extraLabels map[string]string, replicaLabels []string) labels.Labels {
	builder := labels.NewBuilder(labels.EmptyLabels())
	for attribute, value := range r.attributes.All() {
		name, text := getLabelName(attribute), value.AsString()
		if _, isExtra := extraLabels[name]; isExtra || slices.Contains(serviceAttributes, attribute) || slices.Contains(replicaLabels, name) {
			continue
		} else if previous := builder.Get(name); previous != "" {
			text = previous + valueSeparator + text
		}
		builder.Set(name, text)
	}
	return builder.Labels()
}

// describeEndings sets the fields of rows that tell which other series p may end.
func (p *point) describeEndings(rows *PointRows) {
	if p.isDelta || rows.IsLegacy {
		return
	}
	if p.familyName == UpName && rows.End-rows.Start == 1 || p.isStale && p.resource.isScraped {
		rows.Target = p.resource
	}
	switch count := rows.End - rows.Start; {
	case p.isStale && count == 3: // _sum, _count and the bucket +Inf. A summary with one quantile has no bucket to end.
		rows.OmittedLabel = model.BucketLabel
	case p.isStale && count == 2:
		rows.OmittedLabel = model.QuantileLabel
	}
}
