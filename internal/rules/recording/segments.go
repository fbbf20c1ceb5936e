package recording

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// treeBytesPerTextByte approximates the size of a parsed query.
const treeBytesPerTextByte = 16

// rewriteKey identifies the uses of a text if grid is 0, and otherwise its expansion.
type rewriteKey struct {
	version uint64
	text    string
	grid    int64
}

// parsedQuery is a cached step of a rewrite. It is immutable.
type parsedQuery struct {
	tree           parser.Expr
	uses           []rewrite.Use
	dependsOnRange bool
	expansion      rewrite.Expansion
}

// Rewrite implements query.Rewriter. It returns up to three segments: steps that read only
// stored points, steps that need Views.ReadSamples, and steps that read the rules' expressions.
// The first and the last are ordinary queries, which can be pushed down and maintained.
func (v Views) Rewrite(ctx context.Context, published topology.Published, text string, steps matrix.Steps) ([]query.Segment, error) {
	set, current := v.service.GetRuleSet(), ruleeval.GetScope(ctx)
	if len(set.Recordings) == 0 || current.NeedsRawReads() || steps.Count == 0 || published.Watermark == 0 {
		return nil, nil
	} else if current.IgnoresRules {
		return []query.Segment{{Text: text, Steps: steps}}, nil
	}
	parsed := v.service.parseQuery(set, text)
	if len(parsed.uses) == 0 {
		return nil, nil
	}
	markers, err := v.service.getMarkers(ctx, published)
	if err != nil {
		return nil, err
	}
	expansion := v.service.expandQuery(set, text, parsed.tree, steps)
	storedCount := steps.CountThrough(getLastStoredStep(parsed.uses, markers, published))
	if storedCount < steps.Count && v.service.selectsNoUnstoredPoint(ctx, published, set, parsed.uses, steps) {
		storedCount = steps.Count
	}
	if storedCount == steps.Count {
		return []query.Segment{{Text: text, Steps: steps}}, nil
	}
	exactFrom, err := v.service.findFirstExactStep(ctx, published, set, markers, expansion.Expanded, steps.Slice(storedCount, steps.Count))
	if err != nil {
		return nil, err
	}
	firstExpanded := max(steps.CountThrough(exactFrom-1), storedCount)
	usesViews := steps.End() > getLastStoredStep(expansion.Remaining, markers, published)
	segments := slices.DeleteFunc([]query.Segment{
		{Text: text, Steps: steps.Slice(0, storedCount)},
		{Text: text, Steps: steps.Slice(storedCount, firstExpanded), UsesViews: true},
		{Text: expansion.Text, Steps: steps.Slice(firstExpanded, steps.Count), UsesViews: usesViews, ExactFrom: exactFrom},
	}, func(segment query.Segment) bool { return segment.Steps.Count == 0 })
	if len(segments) > 1 && parsed.dependsOnRange {
		return nil, nil
	}
	return segments, nil
}

func (s *Service) parseQuery(set *ruleset.Set, text string) *parsedQuery {
	key := rewriteKey{version: set.Generation, text: text}
	if cached, found := s.rewriteCache.Get(key); found {
		return cached
	}
	parsed, size := &parsedQuery{}, len(text)
	if tree, err := compiler.Parser().ParseExpr(text); err == nil { // The compiler reports an error.
		parsed.uses = rewrite.ListUses(tree, set.FindRewriteRules)
		if len(parsed.uses) > 0 {
			parsed.tree, parsed.dependsOnRange, size = tree, ruleset.RangeDependencePattern.MatchString(tree.String()), treeBytesPerTextByte*size
		}
	}
	s.rewriteCache.Put(key, parsed, int64(size))
	return parsed
}

func (s *Service) expandQuery(set *ruleset.Set, text string, tree parser.Expr, steps matrix.Steps) rewrite.Expansion {
	key := rewriteKey{set.Generation, text, rewrite.GetCommonGrid(steps.Start, steps.Interval)}
	if key.grid%1000 != 0 {
		key.grid = 1 // Instant queries at arbitrary times share one entry.
	}
	if cached, found := s.rewriteCache.Get(key); found {
		return cached.expansion
	}
	expansion := rewrite.Expand(tree, key.grid, set.FindRewriteRules)
	s.rewriteCache.Put(key, &parsedQuery{expansion: expansion}, int64(len(text)+2*len(expansion.Text)))
	return expansion
}

// getLastStoredStep returns the time through which steps with these uses read no unstored point.
func getLastStoredStep(uses []rewrite.Use, markers *recordingMarkers, published topology.Published) int64 {
	last := int64(math.MaxInt64)
	for _, use := range uses {
		boundary := max(markers.getStoredTime(use.Rule.Name, published.Number), use.Rule.Since, markers.getBacklogStart(use.Rule.Name, published))
		if next := use.Rule.GetNextSampleTime(boundary); next != math.MaxInt64 {
			last = min(last, next-1+use.MinAge)
		}
	}
	return last
}

// readsCheckedRange reports whether a step with these expanded uses covers times that are no longer searched for samples of clients.
func readsCheckedRange(set *ruleset.Set, uses []rewrite.Use, markers *recordingMarkers, published topology.Published, stepTime int64) bool {
	return slices.ContainsFunc(uses, func(use rewrite.Use) bool {
		return stepTime-use.MaxAge-topology.LookbackDelta <= markers.getCheckedTime(set.Recordings[use.Rule.Name], published)
	})
}

// findFirstExactStep returns the time from which the expansion of uses equals a query at steps.
func (s *Service) findFirstExactStep(ctx context.Context, published topology.Published, set *ruleset.Set, markers *recordingMarkers, uses []rewrite.Use, steps matrix.Steps) (first int64, err error) {
	current, history := ruleeval.GetScope(ctx), s.history.newest.Load()
	needsHistory := readsCheckedRange(set, uses, markers, published, steps.Start)
	if !current.IsBatch && current.Depth == 0 {
		s.sharedChecks.recordUses(uses, needsHistory, published.Watermark)
	}
	if needsHistory {
		history, err = s.getHistory(ctx, published)
	}
	if err != nil {
		return 0, err
	}
	times, err := s.runChecks(ctx, published, listChecks(set, markers, published, uses, steps, current)...)
	if err != nil {
		return 0, err
	}
	for i, use := range uses {
		member := set.AllRules[use.Rule.Index]
		found := times[checksPerUse*i:]
		excludeThrough := func(time int64, cause string) {
			first = max(first, time+use.MaxAge+1)
			if time+use.MaxAge >= steps.Start {
				s.metrics.inexactExpansions.WithLabelValues(member.Name, cause).Inc()
			}
		}
		excludeThrough(max(member.Since, member.Recorded.EndTime), "reload")
		excludeThrough(max(member.FrozenThrough, set.Start.Names[member.Name].Boundary+topology.LookbackDelta), "import-or-deletion")
		if replacedTime := s.getLastReplacedTime(member); replacedTime != 0 { // The next step follows a replaced point.
			excludeThrough(replacedTime+member.StepInterval, "import-or-deletion")
		}
		for _, frozen := range member.Frozen {
			if frozen.DeletedThrough != 0 { // A point before minTime can have lost its stale marker, and is then read for LookbackDelta.
				excludeThrough(frozen.MinTime+topology.LookbackDelta, "import-or-deletion")
			}
		}
		recorded := set.Recordings[member.Name]
		excludeThrough(max(markers.getIrregularTime(recorded), ruleeval.GetLastTime(found[sampleCheckIndex]))+topology.LookbackDelta, "client-sample-or-start")
		excludeThrough(min(history.changedThrough, markers.getCheckedTime(recorded, published))+topology.LookbackDelta, "import-or-deletion")
		// The inputs of stored points expire. An earlier time would only change first, and so the maintained answer, at every pane.
		expiredThrough := min(history.minTime+member.GetMaxInputAge(), markers.getCheckedTime(recorded, published)) + topology.LookbackDelta
		if expiredThrough+use.MaxAge >= steps.Start {
			excludeThrough(expiredThrough, "retention")
		}
		if !current.IsStrict {
			excludeThrough(max(ruleeval.GetLastTime(markers.failedSteps[member.PointsKey]), ruleeval.GetLastTime(found[failureCheckIndex])), "failure")
		}
	}
	return first, nil
}

// PrefetchChecks evaluates, as one batch, the checks that Rewrite would run for tasks one by one.
func (s *Service) PrefetchChecks(ctx context.Context, published topology.Published, tasks []*ruleeval.Task) {
	set, current := s.GetRuleSet(), ruleeval.GetScope(ctx)
	current.IsBatch = true
	var checks []check
	for i := 0; len(set.Recordings) > 0 && i < len(tasks); i++ {
		pending := tasks[i]
		parsed := s.parseQuery(set, pending.Text)
		if len(parsed.uses) == 0 || pending.Steps.Count == 0 {
			continue
		}
		markers, err := s.getMarkers(ctx, published)
		if err != nil {
			return
		}
		uses := s.expandQuery(set, pending.Text, parsed.tree, pending.Steps).Expanded
		checks = append(checks, listChecks(set, markers, published, uses, pending.Steps, current)...)
	}
	_, _ = s.runChecks(ruleeval.WithScope(ctx, current), published, checks...) // Rewrite reports an error.
}

// selectsNoUnstoredPoint reports that all uses are by wildcard selectors which, with the
// present samples, match no recorded series. After an error it reports false.
func (s *Service) selectsNoUnstoredPoint(ctx context.Context, published topology.Published, set *ruleset.Set, uses []rewrite.Use, steps matrix.Steps) bool {
	if slices.ContainsFunc(uses, func(use rewrite.Use) bool { return !rewrite.IsWildcard(use.Matchers) }) {
		return false
	}
	for _, use := range uses {
		matchers := append(slices.Clone(use.Matchers), ruleset.NewNameMatcher(use.Rule.Name))
		selection := summary.Selection{Tenant: s.Config.Tenant, MatcherSets: [][]*labels.Matcher{matchers}, MinTime: steps.Start - use.MaxAge, MaxTime: steps.End() - use.MinAge}
		if points, err := s.readUnstoredPoints(ctx, published, set, selection); err != nil || len(points) > 0 {
			return false
		}
	}
	return true
}
