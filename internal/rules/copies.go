package rules

import (
	"cmp"
	"slices"

	"panedb/internal/query"
	"panedb/internal/rules/rewrite"
	"panedb/internal/topology"
)

// maxCopiedSelectors bounds one result of ListCopiedSelectors. A chain of rules can multiply its selectors.
const maxCopiedSelectors = 1000

// ListCopiedSelectors implements query.Copier.
func (v Views) ListCopiedSelectors(read query.CopiedSelector) (copied []query.CopiedSelector) {
	set := v.service.getRuleSet()
	var visit func(read query.CopiedSelector, readers []*rule)
	visit = func(read query.CopiedSelector, readers []*rule) {
		for _, member := range set.findRecordingRules(read.Matchers) {
			first, last := max(read.MinTime, member.Since+1), min(read.MaxTime, cmp.Or(member.Until, read.MaxTime))
			// A rule that reads its own output can accumulate deltas into a counter.
			if first > last || len(copied) >= maxCopiedSelectors || slices.Contains(member.inputs, member) || slices.Contains(readers, member) {
				continue
			}
			for _, selector := range rewrite.ListValueSelectors(member.recorded.Restrict(read.Matchers)) {
				offset := selector.OriginalOffset.Milliseconds()
				copied = append(copied, query.CopiedSelector{Matchers: selector.LabelMatchers, MinTime: first - offset - topology.LookbackDelta, MaxTime: last - offset})
				visit(copied[len(copied)-1], append(readers, member))
			}
		}
	}
	visit(read, nil)
	return copied
}
