package condition

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/operator/inputs"
	"panedb/internal/operator/vector"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// grouping is the series of a selector, by some of the labels that reach the rows of a condition.
type grouping struct {
	selector
	text, id    string
	source      *trackedSource
	projection  inputs.Projection
	derivations []derivation
	// keyNames is the sorted labels of a group if Keys.IsFinite, and otherwise those that a group lacks.
	keyNames []string
	sizes    groupSizes
	// overflow is nil unless too many groups have a gap.
	overflow atomic.Pointer[overflow]
}

// overflow replaces a grouping by one with fewer keys. When much of a fleet lags, all series of its producers do, and
// listing each would take more memory than the alerts. A row then also waits for the other series of its coarser group.
type overflow struct {
	coarser *grouping
	// The overflow ends once inputs.Report.IncompleteCount is below half of incompleteCount.
	incompleteCount int
}

func (s selector) getGroupingID() string {
	return fmt.Sprintf("%s %q %t %#v %d", formatMatchers(s.Matchers), s.Keys.Names, s.Keys.IsFinite, s.DerivedKeys, s.MinAge)
}

func newGrouping(member selector, source *trackedSource) *grouping {
	created := &grouping{selector: member, text: formatMatchers(member.Matchers), id: member.getGroupingID(), source: source}
	var derivedNames, sourceNames []string
	for _, key := range member.DerivedKeys {
		if transform, err := vector.NewRelabeling(key.Function, key.Texts); err == nil { // The evaluation reports the error.
			created.derivations = append(created.derivations, derivation{key, transform})
			derivedNames, sourceNames = append(derivedNames, key.Name), append(sourceNames, key.Sources...)
		}
	}
	if member.Keys.IsFinite {
		created.keyNames = slices.Concat(member.Keys.Names, derivedNames)
		created.projection.Names = member.addMatcherNames(slices.Concat(created.keyNames, sourceNames))
	} else {
		excluded := slices.DeleteFunc(slices.Clone(member.Keys.Names), func(name string) bool { return slices.Contains(derivedNames, name) })
		created.keyNames, created.projection.IsAll = append(excluded, model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel), true
	}
	slices.Sort(created.keyNames)
	return created
}

type derivation struct {
	compiler.DerivedKey
	transform vector.Transform
}

// addDerivedKeys returns series with the labels that relabelings give to its rows.
func (g *grouping) addDerivedKeys(series labels.Labels) labels.Labels {
	if len(g.derivations) == 0 {
		return series
	}
	builder := labels.NewBuilder(series)
	for _, derived := range g.derivations {
		var operand []labels.Label
		series.Range(func(label labels.Label) {
			if label.Name != derived.Name || derived.HasOwnValue {
				operand = append(operand, label)
			}
		})
		builder.Set(derived.Name, vector.GetLabel(derived.transform(operand), derived.Name))
	}
	return builder.Labels()
}

// getCoarsest returns the grouping that stands for g at present.
func (g *grouping) getCoarsest() *grouping {
	if current := g.overflow.Load(); current != nil {
		return current.coarser.getCoarsest()
	}
	return g
}

// canOverflow is false for a single group, and for one group per instance.
func (g *grouping) canOverflow() bool {
	return !g.Keys.IsFinite || len(g.DerivedKeys) > 0 || slices.ContainsFunc(g.Keys.Names, func(name string) bool { return name != topology.DefaultPartitionLabel })
}

// beginOverflow keeps only the instance of the keys, or else drops the one with most values in a truncated report.
func (g *grouping) beginOverflow(report inputs.Report) {
	kept := compiler.LabelNames{Names: []string{topology.DefaultPartitionLabel}, IsFinite: true}
	if !g.Keys.Contains(topology.DefaultPartitionLabel) {
		series, names := slices.Collect(maps.Keys(report.Groups)), map[string]bool{}
		for _, set := range series {
			set.MatchLabels(g.Keys.IsFinite, g.keyNames...).Range(func(label labels.Label) { names[label.Name] = true })
		}
		if dropped := chooseScope(slices.Sorted(maps.Keys(names)), series); dropped != nil {
			delete(names, dropped.Name)
		}
		kept.Names = slices.Collect(maps.Keys(names))
	}
	coarser := g.selector
	coarser.Keys, coarser.DerivedKeys = g.Keys.Intersect(kept), nil
	g.overflow.Store(&overflow{newGrouping(coarser, g.source), report.IncompleteCount})
}

// endOverflow takes effect at the next read.
func (g *grouping) endOverflow(incompleteCount int) {
	if current := g.overflow.Load(); current != nil && incompleteCount < current.incompleteCount/2 {
		g.overflow.Store(nil)
	} else if current != nil {
		current.coarser.endOverflow(incompleteCount)
	}
}

// hasSingleSeries reports that every label of a series reaches the rows.
func (g *grouping) hasSingleSeries() bool { return !g.Keys.IsFinite && len(g.Keys.Names) == 0 }

func (g *grouping) isAlerts() bool {
	return g.metricName == ruleset.AlertsMetric || g.metricName == ruleset.ForStateMetric
}

func (g *grouping) getGroupKey(row labels.Labels) uint64 {
	var buffer [256]byte
	if g.Keys.IsFinite {
		return xxh3.Hash(row.BytesWithLabels(buffer[:0], g.keyNames...))
	}
	return xxh3.Hash(row.BytesWithoutLabels(buffer[:0], g.keyNames...))
}

// buildGroups returns Input.Groups, without their sizes.
func (g *grouping) buildGroups(parts *labelIndex[*inputs.Group]) map[uint64]*Group {
	groups := map[uint64]*Group{}
	for series, part := range parts.iterateMatches(g.selector) {
		if len(part.Gaps)+len(part.Ends) == 0 {
			continue
		}
		series = g.addDerivedKeys(series)
		key := g.getGroupKey(series)
		if groups[key] == nil {
			groups[key] = &Group{Labels: series.MatchLabels(g.Keys.IsFinite, g.keyNames...)}
		}
		groups[key].Merge(part, g.MinAge)
	}
	for _, group := range groups {
		group.Normalize()
	}
	return groups
}
