package rules

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/rules/rewrite"
	"panedb/internal/topology"
)

// A counter function over OTLP deltas is refused, also through recording rules, and so fails the steps of a rule.

// maxCopiedSelectors bounds one result of listCopies. A chain of rules can multiply its selectors.
const maxCopiedSelectors = 1000

// copiedSelector gives the points of a recorded name from samples that are minAge to maxAge milliseconds older.
type copiedSelector struct {
	query.CopiedSelector
	minAge, maxAge int64
}

// ListCopiedSelectors implements query.Copier.
func (v Views) ListCopiedSelectors(read query.CopiedSelector) (copied []query.CopiedSelector) {
	for _, selector := range v.service.getRuleSet().listCopies(read)[1:] {
		copied = append(copied, selector.CopiedSelector)
	}
	return copied
}

// listCopies returns read, and then the selectors whose values reach its recorded points.
func (s *ruleSet) listCopies(read query.CopiedSelector) (copied []copiedSelector) {
	var visit func(read copiedSelector, readers []*rule)
	visit = func(read copiedSelector, readers []*rule) {
		copied = append(copied, read)
		for _, member := range s.findRecordingRules(read.Matchers) {
			first, last := max(read.MinTime, member.Since+1), min(read.MaxTime, cmp.Or(member.Until, read.MaxTime))
			// A rule that reads its own output can accumulate deltas into a counter.
			if first > last || len(copied) >= maxCopiedSelectors || slices.Contains(member.inputs, member) || slices.Contains(readers, member) {
				continue
			}
			for _, selector := range rewrite.ListValueSelectors(member.recorded.Restrict(read.Matchers)) {
				minAge := selector.OriginalOffset.Milliseconds()
				maxAge := minAge + topology.LookbackDelta
				source := query.CopiedSelector{Matchers: selector.LabelMatchers, MinTime: first - maxAge, MaxTime: last - minAge}
				visit(copiedSelector{source, read.minAge + minAge, read.maxAge + maxAge}, append(readers, member))
			}
		}
	}
	visit(copiedSelector{CopiedSelector: read}, nil)
	return copied
}

// addDeltaRisks extends getRisks of the recording rules, before the set is shared.
func (s *ruleSet) addDeltaRisks() {
	for _, member := range s.allRules {
		if getRisks := member.getRisks; member.IsRecording {
			member.getRisks = sync.OnceValue(func() []rewrite.Risk { return slices.Concat(getRisks(), s.listDeltaRisks(member)) })
		}
	}
}

// listDeltaRisks returns queries for the markers of the deltas that a counter function of member can read.
func (s *ruleSet) listDeltaRisks(member *rule) (risks []rewrite.Risk) {
	plan, err := compiler.Compile(member.text, compiler.Options{})
	if err != nil {
		return nil // Every step fails, whatever its samples.
	}
	for _, input := range plan.CounterInputs {
		for _, source := range s.listCopies(query.CopiedSelector{Matchers: input.Matchers, MinTime: allTimes.after, MaxTime: allTimes.through}) {
			minAge, maxAge := input.Offset+source.minAge, input.Lookback+source.maxAge+topology.DeltaMarkerInterval
			markerMatchers, _ := topology.SelectDeltaMarkers(source.Matchers)
			markers := &parser.MatrixSelector{
				VectorSelector: &parser.VectorSelector{LabelMatchers: markerMatchers, OriginalOffset: time.Duration(minAge) * time.Millisecond, Timestamp: input.FixedTime},
				Range:          time.Duration(maxAge-minAge+1) * time.Millisecond,
			}
			if risk := (rewrite.Risk{Text: "count(last_over_time(" + markers.String() + "))"}); !slices.Contains(risks, risk) {
				risks = append(risks, risk)
			}
		}
	}
	return risks
}
