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
	"panedb/internal/topology"
)

// grouping is the series of a selector, by some of the labels that reach the rows of a condition.
type grouping struct {
	selector
	text, id   string
	source     *trackedSource
	projection inputs.Projection
	route
	// keyNames is the sorted labels of a group if keys.IsFinite, and otherwise those that a group lacks.
	keyNames []string
	sizes    groupSizes
	// overflow is nil unless too many groups have a gap.
	overflow atomic.Pointer[overflow]
	// unjoined is nil unless route has a lookup. It groups the series by their own labels, and is not counted.
	unjoined    *grouping
	isUncounted bool
}

// overflow replaces a grouping by one with fewer keys. When much of a fleet lags, all series of its producers do, and
// listing each would take more memory than the alerts. A row then also waits for the other series of its coarser group.
type overflow struct {
	coarser *grouping
	// The overflow ends once inputs.Report.IncompleteCount is below half of incompleteCount.
	incompleteCount int
}

func (s selector) getGroupingID() string {
	return fmt.Sprintf("%s %s %d", formatMatchers(s.Matchers), newRoute(s.Input), s.MinAge)
}

func newGrouping(member selector, source *trackedSource) *grouping {
	created := &grouping{selector: member, text: formatMatchers(member.Matchers), id: member.getGroupingID(), source: source, route: newRoute(member.Input)}
	if created.projection.IsAll = !created.sources.IsFinite; !created.projection.IsAll {
		created.projection.Names = member.addMatcherNames(created.sources.Names)
	}
	if created.keyNames = slices.Clone(created.keys.Names); !created.keys.IsFinite {
		created.keyNames = append(created.keyNames, model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel)
	}
	slices.Sort(created.keyNames)
	if slices.ContainsFunc(created.stages, func(current stage) bool { return current.transform == nil }) {
		member.Path = nil
		created.unjoined = newGrouping(member, source)
		created.unjoined.id, created.unjoined.isUncounted = created.unjoined.id+" uncounted", true
	}
	return created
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
	return !g.Keys.IsFinite || len(g.stages) > 0 || slices.ContainsFunc(g.Keys.Names, func(name string) bool { return name != topology.DefaultPartitionLabel })
}

// beginOverflow keeps only the instance of the keys, or else drops the one with most values in a truncated report.
func (g *grouping) beginOverflow(report inputs.Report) {
	kept := compiler.LabelNames{Names: []string{topology.DefaultPartitionLabel}, IsFinite: true}
	if !g.Keys.Contains(topology.DefaultPartitionLabel) {
		series, names := slices.Collect(maps.Keys(report.Groups)), map[string]bool{}
		for _, set := range series {
			g.Keys.SelectLabels(set).Range(func(label labels.Label) { names[label.Name] = true })
		}
		if dropped := chooseScope(slices.Sorted(maps.Keys(names)), series); dropped != nil {
			delete(names, dropped.Name)
		}
		kept.Names = slices.Collect(maps.Keys(names))
	}
	g.setOverflow(kept, report.IncompleteCount)
}

// setOverflow groups the series by their own labels among kept.
func (g *grouping) setOverflow(kept compiler.LabelNames, incompleteCount int) {
	coarser := g.selector
	coarser.Keys, coarser.Path = g.Keys.Intersect(kept), nil
	g.overflow.Store(&overflow{newGrouping(coarser, g.source), incompleteCount})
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

func (g *grouping) getGroupKey(row labels.Labels) uint64 {
	var buffer [256]byte
	if g.keys.IsFinite {
		return xxh3.Hash(row.BytesWithLabels(buffer[:0], g.keyNames...))
	}
	return xxh3.Hash(row.BytesWithoutLabels(buffer[:0], g.keyNames...))
}

// buildGroups returns Input.Groups, without their sizes.
func (g *grouping) buildGroups(parts []seriesPart) map[uint64]*Group {
	groups := map[uint64]*Group{}
	for _, part := range parts {
		if len(part.value.Gaps)+len(part.value.Ends) == 0 {
			continue
		}
		key := g.getGroupKey(part.labels)
		if groups[key] == nil {
			groups[key] = &Group{Labels: part.labels}
		}
		groups[key].Merge(part.value, g.MinAge)
	}
	for _, group := range groups {
		group.Normalize()
	}
	return groups
}
