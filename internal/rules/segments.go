package rules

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
	expansion      expandedQuery
}

type expandedQuery struct {
	rewrite.Expansion
	// isCheap reports that a step of the expansion costs about as much as one of stored points.
	isCheap bool
}

// isCheapExpansion accepts short windows, and final operators that take no more rows than they return.
func isCheapExpansion(expansion rewrite.Expansion, partitionLabel string) bool {
	plan, err := compiler.Compile(expansion.Text, compiler.Options{PartitionLabel: partitionLabel})
	if err != nil || expansion.MaxAge > rewrite.MaxExpandedAge {
		return false
	}
	isCheap := true
	plan.Root.Walk(func(node *compiler.Node) {
		switch operator := node.Expression.(type) {
		case *parser.AggregateExpr:
			isCheap = isCheap && node.Kind == compiler.KindSummary
		case *parser.BinaryExpr:
			isCheap = isCheap && (node.Kind == compiler.KindSummary || operator.VectorMatching == nil || operator.VectorMatching.Card == parser.CardOneToOne)
		default:
			isCheap = isCheap && node.Kind != compiler.KindFilter
		}
	})
	return isCheap
}

func (s *ruleSet) findRewriteRules(matchers []*labels.Matcher) (found []*rewrite.Rule) {
	for _, member := range s.findRecordingRules(matchers) {
		found = append(found, member.recorded)
	}
	return found
}

// Rewrite implements query.Rewriter. It returns up to three segments: steps that read only
// stored points, steps that need Views.ReadSamples, and steps that read the rules' expressions.
// The first and the last are ordinary queries, which can be pushed down and maintained.
func (v Views) Rewrite(ctx context.Context, published topology.Published, text string, steps matrix.Steps) ([]query.Segment, error) {
	set, current := v.service.getRuleSet(), getScope(ctx)
	if len(set.recordings) == 0 || current.step != nil || steps.Count == 0 || published.Watermark == 0 {
		return nil, nil
	} else if current.ignoresRules {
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
	exactFrom := getFirstExpandedStep(expansion.Expanded, markers, current)
	firstExpanded := steps.CountThrough(exactFrom - 1)
	usesViews := steps.End() > getLastStoredStep(expansion.Remaining, markers, published)
	// A recent panel with a cheap expansion is one query, although some of its points are stored.
	isRecent := steps.Start >= published.GetSettledTime()-rewrite.MaxExpandedAge && storedCount < steps.Count
	if !isRecent || usesViews || !expansion.isCheap {
		firstExpanded = max(firstExpanded, storedCount)
	}
	storedCount = min(storedCount, firstExpanded)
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

func (s *Service) parseQuery(set *ruleSet, text string) *parsedQuery {
	key := rewriteKey{version: set.version, text: text}
	if cached, found := s.rewriteCache.Get(key); found {
		return cached
	}
	parsed, size := &parsedQuery{}, len(text)
	if tree, err := compiler.Parser().ParseExpr(text); err == nil { // The compiler reports an error.
		parsed.uses = rewrite.ListUses(tree, set.findRewriteRules)
		if len(parsed.uses) > 0 {
			parsed.tree, parsed.dependsOnRange, size = tree, rangeDependencePattern.MatchString(tree.String()), treeBytesPerTextByte*size
		}
	}
	s.rewriteCache.Put(key, parsed, int64(size))
	return parsed
}

func (s *Service) expandQuery(set *ruleSet, text string, tree parser.Expr, steps matrix.Steps) expandedQuery {
	key := rewriteKey{set.version, text, rewrite.GetCommonGrid(steps.Start, steps.Interval)}
	if key.grid%1000 != 0 {
		key.grid = 1 // Instant queries at arbitrary times share one entry.
	}
	if cached, found := s.rewriteCache.Get(key); found {
		return cached.expansion
	}
	expansion := expandedQuery{Expansion: rewrite.Expand(tree, key.grid, set.findRewriteRules)}
	expansion.isCheap = isCheapExpansion(expansion.Expansion, s.config.Cluster.Map().PartitionLabel)
	s.rewriteCache.Put(key, &parsedQuery{expansion: expansion}, int64(len(text)+2*len(expansion.Text)))
	return expansion
}

// getLastStoredStep returns the time through which steps with these uses read no unstored point.
func getLastStoredStep(uses []rewrite.Use, markers *recordingMarkers, published topology.Published) int64 {
	last := int64(math.MaxInt64)
	for _, use := range uses {
		boundary := max(markers.getStoredTime(use.Rule.Name, published.Number), use.Rule.Since, published.GetSettledTime()-maxBacklog)
		if use.Rule.Until == 0 || boundary < use.Rule.Until+use.Rule.Interval {
			last = min(last, boundary+use.MinAge)
		}
	}
	return last
}

// getFirstExpandedStep returns the time from which the expansion of these uses is exact.
func getFirstExpandedStep(uses []rewrite.Use, markers *recordingMarkers, current scope) (first int64) {
	for _, use := range uses {
		after := max(use.Rule.Since, use.Rule.Until+use.Rule.Interval, markers.getIrregularTime(use.Rule.Name))
		after = max(after, getLastTime(current.listFailedSteps(markers, use.Rule)))
		first = max(first, after+use.MaxAge+1)
	}
	return first
}

// selectsNoUnstoredPoint reports that all uses are by wildcard selectors which, with the
// present samples, match no recorded series. After an error it reports false.
func (s *Service) selectsNoUnstoredPoint(ctx context.Context, published topology.Published, set *ruleSet, uses []rewrite.Use, steps matrix.Steps) bool {
	if slices.ContainsFunc(uses, func(use rewrite.Use) bool { return !rewrite.IsWildcard(use.Matchers) }) {
		return false
	}
	for _, use := range uses {
		matchers := append(slices.Clone(use.Matchers), newNameMatcher(use.Rule.Name))
		selection := summary.Selection{MatcherSets: [][]*labels.Matcher{matchers}, MinTime: steps.Start - use.MaxAge, MaxTime: steps.End() - use.MinAge}
		if points, err := s.readUnstoredPoints(ctx, published, set, selection); err != nil || len(points) > 0 {
			return false
		}
	}
	return true
}
