package placement

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"panedb/internal/compiler"
)

// A wide summary unites the groupings that queries use with one expression, in
// any window, while its groups cost little next to its series. One scan and one
// warm-up then serve all those queries, and most that are yet to come.
const (
	// minSeriesPerGroup bounds the groups of a wide summary.
	minSeriesPerGroup = 160
	// minWideSeries is the series count below which a warm-up is too cheap to anticipate.
	minWideSeries = 100_000
	// maxWideGroupings bounds the wide groupings of one expression, and
	// maxWideInputs the groupings that are united into them.
	maxWideGroupings = 4
	maxWideInputs    = 64
)

// expressionUse lists how queries group one expression with all matchers lifted.
type expressionUse struct {
	// windows has one lifted summary for each local expression.
	windows map[string]*vertex
	// groupCounts has the estimated group count of each grouping, joined by commas.
	groupCounts map[string]float64
	seriesCount int
	demands     []*demand
}

// proposeWideSummaries adds the wide summaries to the lattice, and returns them.
func (p *planner) proposeWideSummaries(now time.Time) map[*vertex]bool {
	isWide := map[*vertex]bool{}
	uses := p.collectExpressionUses()
	for _, key := range slices.Sorted(maps.Keys(uses)) {
		use := uses[key]
		if use.seriesCount < minWideSeries {
			continue
		}
		locals := slices.Sorted(maps.Keys(use.windows))
		for _, grouping := range p.uniteGroupings(use.windows[locals[0]].summary, use) {
			for _, local := range locals {
				wide := use.windows[local].summary
				wide.Grouping = grouping
				isWide[p.lattice.getSharedVertex(wide, now)] = true
			}
		}
	}
	return isWide
}

func (p *planner) collectExpressionUses() map[string]*expressionUse {
	uses := map[string]*expressionUse{}
	for _, d := range p.demandOrder {
		lifted := d.need.lifted
		if lifted == nil || d.isRule() {
			continue
		}
		use := uses[lifted.expressionShape]
		if use == nil {
			use = &expressionUse{windows: map[string]*vertex{}}
			uses[lifted.expressionShape] = use
		}
		use.windows[lifted.summary.Local], use.demands = lifted, append(use.demands, d)
		use.seriesCount = max(use.seriesCount, d.need.size.seriesCount, p.getSize(lifted).seriesCount)
	}
	return uses
}

// sortGroupings returns the groupings in use, the smallest first. One of unknown size has 0 groups.
func (p *planner) sortGroupings(use *expressionUse) []string {
	use.groupCounts = map[string]float64{}
	for _, d := range use.demands {
		key := strings.Join(d.need.lifted.summary.Grouping, ",")
		if whole := p.getSize(d.need.lifted); whole.isKnown() {
			use.groupCounts[key] = float64(whole.groupCount)
		} else if part := p.getSize(d.need); part.seriesCount > 0 && use.groupCounts[key] == 0 {
			use.groupCounts[key] = float64(part.groupCount) * float64(use.seriesCount) / float64(part.seriesCount)
		} else if use.groupCounts[key] == 0 {
			use.groupCounts[key] = 0
		}
	}
	keys := slices.SortedFunc(maps.Keys(use.groupCounts), func(a, b string) int {
		return cmp.Or(cmp.Compare(use.groupCounts[a], use.groupCounts[b]), cmp.Compare(a, b))
	})
	return keys[:min(len(keys), maxWideInputs)]
}

// uniteGroupings adds each grouping to the first wide one that stays small enough.
// A union of unknown size is assumed to be. Groupings and unions of unknown size
// are returned too, so that they are probed.
func (p *planner) uniteGroupings(template compiler.Summary, use *expressionUse) [][]string {
	var wide, unsized [][]string
	maxGroupCount := use.seriesCount / minSeriesPerGroup
	for _, key := range p.sortGroupings(use) {
		grouping := strings.Split(key, ",")
		if key == "" || use.groupCounts[key] > float64(maxGroupCount) || slices.ContainsFunc(wide, func(w []string) bool { return containsAll(w, grouping) }) {
			continue
		}
		if use.groupCounts[key] == 0 {
			unsized = append(unsized, grouping)
			continue
		}
		isUnited := false
		for i := 0; i < len(wide) && !isUnited; i++ {
			template.Grouping = slices.Compact(slices.Sorted(slices.Values(slices.Concat(wide[i], grouping))))
			probed := p.probes[getShape(template)]
			if isUnited = probed.failure == "" && probed.groupCount <= maxGroupCount; isUnited {
				if wide[i] = template.Grouping; !probed.isKnown() {
					unsized = append(unsized, wide[i])
				}
			}
		}
		if !isUnited && len(wide) < maxWideGroupings {
			wide = append(wide, grouping)
		}
	}
	return append(wide, unsized...)
}

func containsAll(names, subset []string) bool {
	return !slices.ContainsFunc(subset, func(name string) bool { return !slices.Contains(names, name) })
}
