package ruleset

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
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
			for _, selector := range member.Recorded.ListValueSelectors(read.Matchers) {
				first, last := first, last
				if selector.FixedTime != nil {
					first, last = *selector.FixedTime, *selector.FixedTime
				}
				source := query.CopiedSelector{Matchers: selector.Matchers, MinTime: first - selector.MaxAge, MaxTime: last - selector.MinAge}
				visit(CopiedSelector{source, read.minAge + selector.MinAge, read.maxAge + selector.MaxAge}, append(readers, member))
			}
		}
	}
	visit(CopiedSelector{CopiedSelector: read}, nil)
	return copied
}

// addDeltaRisks extends GetRisks of the recording rules, before the set is shared.
func (s *Set) addDeltaRisks(deltas topology.DeltaIndex) {
	for _, member := range s.AllRules {
		if getRisks := member.GetRisks; member.IsRecording {
			member.GetRisks = sync.OnceValue(func() []rewrite.Risk { return slices.Concat(getRisks(), s.ListDeltaRisks(member, deltas)) })
		}
	}
}

// counterSource selects samples whose values reach a counter function. Its ages are relative to fixedTime or, if that is nil, to a step.
type counterSource struct {
	CopiedSelector
	fixedTime *int64
}

func (s *Set) listCounterSources(member *Rule) (sources []counterSource) {
	plan, err := compiler.Compile(member.Text, compiler.Options{})
	if err != nil {
		return nil // Every step fails, whatever its samples.
	}
	for _, input := range plan.CounterInputs {
		for _, source := range s.ListCopies(query.CopiedSelector{Matchers: input.Matchers, MinTime: AllTimes.After, MaxTime: AllTimes.Through}) {
			source.minAge, source.maxAge = source.minAge+input.Offset, source.maxAge+input.Lookback
			sources = append(sources, counterSource{source, input.FixedTime})
		}
	}
	return sources
}

// readsNewDeltas reports whether current gives a recording rule a risk that previous does not.
func (s *Set) readsNewDeltas(previous, current topology.DeltaNames) bool {
	isNew := func(source counterSource) bool {
		return previous.SelectDeltas(source.Matchers) == nil && current.SelectDeltas(source.Matchers) != nil ||
			previous.SelectDeltaPointMarkers(source.Matchers) == nil && current.SelectDeltaPointMarkers(source.Matchers) != nil
	}
	return slices.ContainsFunc(s.AllRules, func(member *Rule) bool {
		return member.IsRecording && slices.ContainsFunc(s.listCounterSources(member), isNew)
	})
}

// ListDeltaRisks returns queries for the deltas that a counter function of member can read, and for their markers.
func (s *Set) ListDeltaRisks(member *Rule, deltas topology.DeltaIndex) (risks []rewrite.Risk) {
	if deltas.IsEmpty() {
		return nil
	}
	addRisk := func(source counterSource, matchers []*labels.Matcher) {
		// The further interval also finds a series whose only sample in the window is its stale marker.
		selector := &parser.MatrixSelector{
			VectorSelector: &parser.VectorSelector{LabelMatchers: matchers, OriginalOffset: time.Duration(source.minAge) * time.Millisecond, Timestamp: source.fixedTime},
			Range:          time.Duration(source.maxAge+topology.DeltaMarkerInterval-source.minAge+1) * time.Millisecond,
		}
		if risk := (rewrite.Risk{Text: "count(last_over_time(" + selector.String() + "))"}); !slices.Contains(risks, risk) {
			risks = append(risks, risk)
		}
	}
	for _, source := range s.listCounterSources(member) {
		if matchers := deltas.Names.SelectDeltas(source.Matchers); matchers != nil {
			addRisk(source, matchers)
		}
		if matchers := deltas.Names.SelectDeltaPointMarkers(source.Matchers); matchers != nil {
			addRisk(source, matchers)
		}
		if deltas.HasMarkers {
			addRisk(source, topology.SelectDeltaMarkers(source.Matchers))
		}
	}
	return risks
}
