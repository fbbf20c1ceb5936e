package rules

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/query"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

const (
	viewCacheBytes     = 128 << 20
	boundaryCacheBytes = 4 << 20
	// recentBoundaryAge is how far, in milliseconds, before the final time a view looks for boundaries.
	recentBoundaryAge = 600_000
)

type viewKey struct {
	version        uint64
	epoch          topology.Epoch
	name           string
	after, through int64
}

// Views implements query.Views. A recorded name is its stored samples, plus the
// points after its boundary, which are computed at the query's epoch.
type Views struct{ service *Service }

// GetViews returns the views of the recording rules.
func (s *Service) GetViews() Views { return Views{s} }

// Version implements query.Views.
func (v Views) Version() uint64 { return v.service.getRuleSet().version }

// IsView implements query.Views.
func (v Views) IsView(matchers []*labels.Matcher) bool {
	set := v.service.getRuleSet()
	return len(set.recordings) > 0 && len(set.findRecordings(matchers)) > 0
}

// ReadSamples implements query.Views.
func (v Views) ReadSamples(ctx context.Context, published topology.Published, selection summary.Selection) ([]summary.Series, error) {
	stored, err := v.service.config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	if err != nil {
		return nil, err
	}
	set := v.service.getRuleSet()
	selected := set.findRecordings(selection.MatcherSets...)
	if reader := getChain(ctx).reader; reader != nil && isWildcard(selection.MatcherSets[0]) {
		isHidden := func(name string) bool { return slices.Contains(reader.HiddenNames, name) }
		selected = slices.DeleteFunc(selected, func(candidate *recording) bool { return isHidden(candidate.name) })
		stored = slices.DeleteFunc(slices.Clone(stored), func(series summary.Series) bool { return isHidden(series.Labels.Get(model.MetricNameLabel)) })
	}
	computed, err := v.service.readUnstoredPoints(ctx, published, set, selected, selection)
	return mergeSeries(stored, computed), err
}

// readUnstoredPoints returns the selected points after the boundaries of the recordings.
func (s *Service) readUnstoredPoints(ctx context.Context, published topology.Published, set *ruleSet, recordings []*recording, selection summary.Selection) (result []summary.Series, err error) {
	if getChain(ctx).length > maxChainLength {
		return nil, errRuleResult.Errorf("recording rules read each other through more than %d levels", maxChainLength)
	}
	finalTime := topology.GetSettledTime(published.Watermark)
	var boundaries map[string]int64
	if selection.MinTime <= finalTime && len(recordings) > 0 {
		if boundaries, err = s.getRecentBoundaries(ctx, published); err != nil {
			return nil, err
		}
	}
	var requests []*pointRequest
	for _, selected := range recordings {
		// Points lie on the pane grid, so rounding changes nothing but the cache key.
		after := roundDown(max(selection.MinTime-1, boundaries[selected.name], finalTime-maxRecordingBacklog), topology.PaneWidth)
		through := roundDown(selection.MaxTime, topology.PaneWidth)
		if cached, found := s.viewCache.Get(viewKey{set.version, published.Epoch, selected.name, after, through}); found {
			result = mergeSeries(result, filterSeries(cached, selection.MatcherSets))
		} else if after < through {
			requests = append(requests, &pointRequest{recording: selected, after: after, through: through})
		}
	}
	s.computePoints(ctx, published, requests)
	for _, request := range requests {
		if request.err != nil {
			return nil, request.err
		}
		key := viewKey{set.version, published.Epoch, request.recording.name, request.after, request.through}
		if size := estimateBytes(request.series); size <= viewCacheBytes {
			s.viewCache.Put(key, request.series, size)
		}
		result = mergeSeries(result, filterSeries(request.series, selection.MatcherSets))
	}
	return result, nil
}

func estimateBytes(series []summary.Series) int {
	const seriesOverhead, sampleBytes, histogramBytes = 256, 16, 512
	size := seriesOverhead
	for _, member := range series {
		size += seriesOverhead + sampleBytes*cap(member.Timestamps) + histogramBytes*len(member.Histograms)
	}
	return size
}

// getRecentBoundaries may miss an old boundary. The view then computes points that are stored too.
func (s *Service) getRecentBoundaries(ctx context.Context, published topology.Published) (map[string]int64, error) {
	if boundaries, found := s.boundaryCache.Get(published.Epoch); found {
		return boundaries, nil
	}
	boundaries, err := s.readBoundaries(ctx, published, recentBoundaryAge)
	if err == nil {
		const entryBytes = 128
		s.boundaryCache.Put(published.Epoch, boundaries, entryBytes*(1+len(boundaries)))
	}
	return boundaries, err
}

// Catalog is a query.Summaries whose series and label lists include the recorded
// series that are not stored yet.
type Catalog struct {
	query.Summaries
	service *Service
}

// GetCatalog returns Config.Summaries, extended by the recording rules.
func (s *Service) GetCatalog() Catalog { return Catalog{s.config.Summaries, s} }

// ListSeries implements query.Summaries.
func (c Catalog) ListSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]labels.Labels, error) {
	stored, err := c.Summaries.ListSeries(ctx, epoch, selection)
	if err != nil {
		return nil, err
	}
	unstored, err := c.listUnstoredSeries(ctx, epoch, selection)
	if len(unstored) == 0 {
		return stored, err
	}
	return slices.CompactFunc(slices.SortedFunc(slices.Values(slices.Concat(stored, unstored)), labels.Compare), labels.Equal), nil
}

// ListLabelNames implements query.Summaries.
func (c Catalog) ListLabelNames(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]string, error) {
	stored, err := c.Summaries.ListLabelNames(ctx, epoch, selection)
	if err != nil {
		return nil, err
	}
	return c.addUnstoredTexts(ctx, epoch, selection, stored, func(label labels.Label) string { return label.Name })
}

// ListLabelValues implements query.Summaries.
func (c Catalog) ListLabelValues(ctx context.Context, epoch topology.Epoch, name string, selection summary.Selection) ([]string, error) {
	stored, err := c.Summaries.ListLabelValues(ctx, epoch, name, selection)
	if err != nil {
		return nil, err
	}
	return c.addUnstoredTexts(ctx, epoch, selection, stored, func(label labels.Label) string {
		if label.Name == name {
			return label.Value
		}
		return ""
	})
}

// addUnstoredTexts adds to stored the non-empty results of getText for the labels of unstored series.
func (c Catalog) addUnstoredTexts(ctx context.Context, epoch topology.Epoch, selection summary.Selection, stored []string, getText func(labels.Label) string) ([]string, error) {
	unstored, err := c.listUnstoredSeries(ctx, epoch, selection)
	if len(unstored) == 0 {
		return stored, err
	}
	texts := map[string]bool{}
	for _, set := range unstored {
		set.Range(func(label labels.Label) { texts[getText(label)] = true })
	}
	delete(texts, "")
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(stored), maps.Keys(texts))))), nil
}

// listUnstoredSeries evaluates the rules that the selection can match. With no
// selector it evaluates none, and returns the name and labels of each rule.
func (c Catalog) listUnstoredSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection) (sets []labels.Labels, err error) {
	set := c.service.getRuleSet()
	if len(selection.MatcherSets) == 0 {
		for _, member := range set.rules {
			if member.IsRecording && member.Since < selection.MaxTime {
				sets = append(sets, labels.NewBuilder(labels.FromMap(member.Labels)).Set(model.MetricNameLabel, member.Name).Labels())
			}
		}
		return sets, nil
	}
	series, err := c.service.readUnstoredPoints(ctx, topology.Published{Epoch: epoch}, set, set.findRecordings(selection.MatcherSets...), selection)
	for _, member := range series {
		sets = append(sets, member.Labels)
	}
	return sets, err
}
