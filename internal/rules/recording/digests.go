package recording

import (
	"context"
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/operator/window"
	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Stored points do not change, so the digests of a time range are cached. A range is the merge of two,
// split at the multiple of the largest power of two. A sliding window thus reads only its two ends again.
const (
	// digestUnit is the alignment of ranges, in milliseconds.
	digestUnit = storeInterval
	// maxLeafUnits bounds the ranges whose points are read.
	maxLeafUnits = 32
)

// digest stands for pointCount points of a series. It is immutable.
type digest struct {
	labels     labels.Labels
	pointCount int64
	// values have the same exact sum, or the same extreme, as the points.
	values []float64
}

// digestSet is in label order.
type digestSet struct {
	digests []digest
	// isUnsupported reports native histograms, or a sum beyond the range of float64.
	isUnsupported bool
}

type digestKey struct {
	version, generation uint64
	selector            string
	// function is window.Sum, window.Minimum or window.Maximum.
	function window.Function
	// The range is (after, through], in digestUnit.
	after, through int64
}

// ReadCondensed implements query.Condenser.
func (v Views) ReadCondensed(ctx context.Context, published topology.Published, request query.CondensedRead) (*query.Condensed, error) {
	s, matchers := v.service, request.MatcherSets[0]
	if ruleeval.GetScope(ctx).NeedsRawReads() || request.Through-request.After < maxStoreRange {
		return nil, nil
	}
	markers, err := s.getMarkers(ctx, published)
	if err != nil {
		return nil, err
	}
	history, err := s.getHistory(ctx, published)
	if err != nil {
		return nil, err
	}
	key := digestKey{
		version: s.GetRuleSet().Generation, generation: history.generation, selector: (&parser.VectorSelector{LabelMatchers: matchers}).String(), function: request.Function,
		after:   max(request.After, history.minTime, 0)/digestUnit + 1,
		through: min(request.Through, published.GetSettledTime(), markers.getStoredTime(compiler.FindMetricName(matchers), published.Number)) / digestUnit,
	}
	if key.after >= key.through {
		return nil, nil
	}
	interior, err := s.getDigests(ctx, published.Epoch, request.Selection, key)
	if err != nil || interior.isUnsupported {
		return nil, err
	}
	older, newer := request.Selection, request.Selection
	older.MaxTime, newer.MinTime = key.after*digestUnit, key.through*digestUnit+1
	olderPoints, err := s.readOlderEnd(ctx, published.Epoch, older, key, history.minTime)
	if err != nil {
		return nil, err
	}
	newerPoints, err := v.ReadSamples(ctx, published, newer)
	if err != nil {
		return nil, err
	}
	return interior.insertInto(ruleeval.MergeSeries(olderPoints, newerPoints), older.MaxTime), nil
}

// readOlderEnd caches the unit before key.after, which consecutive steps share, unless retention has reached it.
func (s *Service) readOlderEnd(ctx context.Context, epoch topology.Epoch, selection summary.Selection, key digestKey, minTime int64) ([]summary.Series, error) {
	unit := selection
	unit.MinTime, key.after, key.through = selection.MaxTime-digestUnit+1, key.after-1, key.after
	if selection.MinTime < unit.MinTime || unit.MinTime < minTime {
		return s.Config.Summaries.ReadSamples(ctx, epoch, selection)
	}
	points, found := s.windowEndCache.Get(key)
	if !found {
		var err error
		points, err = s.Config.Summaries.ReadSamples(ctx, epoch, unit)
		if err != nil {
			return nil, err
		}
		s.windowEndCache.Put(key, points, ruleeval.EstimateBytes(points))
	}
	return ruleeval.SliceSeries(points, selection.MinTime-1, selection.MaxTime), nil
}

// insertInto adds the values of the digests to edges, at consecutive times after a time.
func (d digestSet) insertInto(edges []summary.Series, after int64) *query.Condensed {
	substitutes := make([]summary.Series, len(d.digests))
	for i, member := range d.digests {
		substitutes[i].Labels = member.labels
		for index, value := range member.values {
			ruleeval.AppendSample(&substitutes[i], after+1+int64(index), value, nil)
		}
	}
	condensed := &query.Condensed{Series: ruleeval.MergeSeries(edges, substitutes)}
	condensed.OmittedCounts = make([]int64, len(condensed.Series))
	for row, remaining := 0, d.digests; len(remaining) > 0; row++ {
		if labels.Equal(condensed.Series[row].Labels, remaining[0].labels) {
			condensed.OmittedCounts[row], remaining = remaining[0].pointCount-int64(len(remaining[0].values)), remaining[1:]
		}
	}
	return condensed
}

func (s *Service) getDigests(ctx context.Context, epoch topology.Epoch, selection summary.Selection, key digestKey) (digestSet, error) {
	if cached, found := s.digestCache.Get(key); found {
		return cached, nil
	}
	selection.MinTime, selection.MaxTime = key.after*digestUnit+1, key.through*digestUnit
	collect := s.collectHalves
	if key.through-key.after <= maxLeafUnits {
		collect = s.collectPoints
	}
	collected, err := collect(ctx, epoch, selection, key)
	if err != nil {
		return digestSet{}, err
	}
	reduced := collected.reduceValues(key.function)
	s.digestCache.Put(key, reduced, int64(len(key.selector)+ruleeval.SeriesBytes*(1+len(reduced.digests))))
	return reduced, nil
}

func (s *Service) collectPoints(ctx context.Context, epoch topology.Epoch, selection summary.Selection, _ digestKey) (set digestSet, err error) {
	stored, err := s.Config.Summaries.ReadSamples(ctx, epoch, selection)
	for _, series := range stored {
		if series.Histograms != nil {
			return digestSet{isUnsupported: true}, nil
		}
		values := slices.DeleteFunc(slices.Clone(series.Values), matrix.IsAbsent)
		if len(values) > 0 {
			set.digests = append(set.digests, digest{series.Labels.Copy(), int64(len(values)), values})
		}
	}
	return set, err
}

// collectHalves returns up to two digests for each series.
func (s *Service) collectHalves(ctx context.Context, epoch topology.Epoch, selection summary.Selection, key digestKey) (set digestSet, err error) {
	// A window can be far longer than the history.
	probe := selection
	probe.Limit = 1
	listed, err := s.Config.Summaries.ListSeries(ctx, epoch, probe)
	if len(listed) == 0 {
		return set, err
	}
	first, second := key, key
	first.through = cell.AlignDown(key.through-1, 1<<(bits.Len64(uint64(key.after^(key.through-1)))-1))
	second.after = first.through
	for _, halfKey := range []digestKey{first, second} {
		half, err := s.getDigests(ctx, epoch, selection, halfKey)
		if err != nil || half.isUnsupported {
			return half, err
		}
		set.digests = append(set.digests, half.digests...)
	}
	slices.SortFunc(set.digests, func(a, b digest) int { return labels.Compare(a.labels, b.labels) })
	return set, nil
}

// reduceValues returns one digest for each series, with the fewest values.
func (d digestSet) reduceValues(function window.Function) digestSet {
	var merged []digest
	for _, member := range d.digests {
		if last := len(merged) - 1; last >= 0 && labels.Equal(merged[last].labels, member.labels) {
			merged[last] = digest{member.labels, merged[last].pointCount + member.pointCount, slices.Concat(merged[last].values, member.values)}
		} else {
			merged = append(merged, member)
		}
	}
	for i, member := range merged {
		if function == window.Sum {
			merged[i].values = listSumTerms(member.values)
		} else {
			merged[i].values = []float64{findExtreme(function, member.values)}
		}
		if merged[i].values == nil {
			return digestSet{isUnsupported: true}
		}
	}
	return digestSet{merged, d.isUnsupported}
}

// listSumTerms returns at least one value, with the exact sum of values, or nil if finite values overflow.
func listSumTerms(values []float64) []float64 {
	isNonFinite := func(value float64) bool { return math.IsNaN(value) || math.IsInf(value, 0) }
	var sum exactsum.Sum
	sum.AddAll(values)
	terms := []float64{sum.Round()}
	if slices.ContainsFunc(values, isNonFinite) {
		return terms
	} else if isNonFinite(terms[0]) {
		return nil
	}
	for sum.Retract(terms[0]); sum.Round() != 0; sum.Retract(terms[len(terms)-1]) {
		terms = append(terms, sum.Round())
	}
	return terms
}

// findExtreme returns NaN only if all values are.
func findExtreme(function window.Function, values []float64) float64 {
	extreme := math.NaN()
	for _, value := range values {
		switch {
		case math.IsNaN(extreme):
			extreme = value
		case math.IsNaN(value):
		case function == window.Minimum:
			extreme = min(extreme, value)
		default:
			extreme = max(extreme, value)
		}
	}
	return extreme
}
