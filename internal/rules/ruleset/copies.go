package ruleset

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

// maxCopiedSelectors bounds one result of ListCopies. A chain of rules can multiply its selectors.
const maxCopiedSelectors = 1000

// CopiedSelector gives the points of a recorded name from samples that are minAge to maxAge milliseconds older.
type CopiedSelector struct {
	query.CopiedSelector
	minAge, maxAge int64
}

// ListCopies returns read, and then the selectors whose values reach its recorded points.
func (s *Set) ListCopies(read query.CopiedSelector) (copied []CopiedSelector) {
	var visit func(read CopiedSelector, readers []*Rule)
	visit = func(read CopiedSelector, readers []*Rule) {
		copied = append(copied, read)
		for _, member := range s.FindRecordingRules(read.Matchers) {
			first, last := max(read.MinTime, member.Since+1), min(read.MaxTime, cmp.Or(member.Until, read.MaxTime))
			// A rule that reads its own output can accumulate deltas into a counter.
			if first > last || len(copied) >= maxCopiedSelectors || slices.Contains(member.Inputs, member) || slices.Contains(readers, member) {
				continue
			}
			for _, selector := range rewrite.ListValueSelectors(member.Recorded.Restrict(read.Matchers)) {
				minAge := selector.OriginalOffset.Milliseconds()
				maxAge := minAge + topology.LookbackDelta
				source := query.CopiedSelector{Matchers: selector.LabelMatchers, MinTime: first - maxAge, MaxTime: last - minAge}
				visit(CopiedSelector{source, read.minAge + minAge, read.maxAge + maxAge}, append(readers, member))
			}
		}
	}
	visit(CopiedSelector{CopiedSelector: read}, nil)
	return copied
}

// addDeltaRisks extends GetRisks of the recording rules, before the set is shared.
func (s *Set) addDeltaRisks() {
	for _, member := range s.AllRules {
		if getRisks := member.GetRisks; member.IsRecording {
			member.GetRisks = sync.OnceValue(func() []rewrite.Risk { return slices.Concat(getRisks(), s.ListDeltaRisks(member)) })
		}
	}
}

// ListDeltaRisks returns queries for the markers of the deltas that a counter function of member can read.
func (s *Set) ListDeltaRisks(member *Rule) (risks []rewrite.Risk) {
	plan, err := compiler.Compile(member.Text, compiler.Options{})
	if err != nil {
		return nil // Every step fails, whatever its samples.
	}
	for _, input := range plan.CounterInputs {
		for _, source := range s.ListCopies(query.CopiedSelector{Matchers: input.Matchers, MinTime: AllTimes.After, MaxTime: AllTimes.Through}) {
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
