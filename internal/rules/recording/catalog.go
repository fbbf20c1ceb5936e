package recording

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/query"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Catalog is a query.Summaries whose series and label lists include the recorded
// series that are not stored yet.
type Catalog struct {
	query.Summaries
	service *Service
}

// GetCatalog returns Config.Summaries, extended by the recording rules.
func (s *Service) GetCatalog() Catalog { return Catalog{s.Config.Summaries, s} }

// ListSeries implements query.Summaries.
func (c Catalog) ListSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]labels.Labels, error) {
	stored, err := c.Summaries.ListSeries(ctx, epoch, selection)
	if err != nil {
		return nil, err
	}
	unstored, err := c.listUnstoredSeries(ctx, epoch, selection, func(string) bool { return true })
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
	unstored, err := c.listUnstoredSeries(ctx, epoch, selection, func(name string) bool { return !slices.Contains(stored, name) })
	return addTexts(stored, unstored, func(label labels.Label) string { return label.Name }), err
}

// ListLabelValues implements query.Summaries.
func (c Catalog) ListLabelValues(ctx context.Context, epoch topology.Epoch, name string, selection summary.Selection) ([]string, error) {
	stored, err := c.Summaries.ListLabelValues(ctx, epoch, name, selection)
	if err != nil {
		return nil, err
	}
	unstored, err := c.listUnstoredSeries(ctx, epoch, selection, func(written string) bool { return written == name })
	return addTexts(stored, unstored, func(label labels.Label) string {
		if label.Name == name {
			return label.Value
		}
		return ""
	}), err
}

// addTexts adds to stored the non-empty results of getText for the labels of unstored series.
func addTexts(stored []string, unstored []labels.Labels, getText func(labels.Label) string) []string {
	if len(unstored) == 0 {
		return stored
	}
	texts := map[string]bool{}
	for _, set := range unstored {
		set.Range(func(label labels.Label) { texts[getText(label)] = true })
	}
	delete(texts, "")
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(stored), maps.Keys(texts)))))
}

// widenSelection gives a selection without a selector those of the rules whose expressions write a
// label that isListed accepts. Their other labels are those of stored series, or static ones.
func (c Catalog) widenSelection(selection summary.Selection, isListed func(name string) bool) (widened summary.Selection, static []labels.Labels) {
	if len(selection.MatcherSets) > 0 {
		return selection, nil
	}
	set := c.service.GetRuleSet()
	for _, name := range set.RecordedNames {
		writesLabel := false
		for _, member := range set.Recordings[name].Rules {
			writesLabel = writesLabel || slices.ContainsFunc(member.WrittenLabels, isListed)
			if member.Since < selection.MaxTime && (member.Until == 0 || member.Until >= selection.MinTime) {
				static = append(static, labels.NewBuilder(member.Recorded.Labels).Set(model.MetricNameLabel, name).Labels())
			}
		}
		if writesLabel {
			selection.MatcherSets = append(selection.MatcherSets, []*labels.Matcher{ruleset.NewNameMatcher(name)})
		}
	}
	return selection, static
}

// listUnstoredSeries evaluates the rules that the selection can match. With no selector it
// returns the name and labels of each rule, and evaluates those that widenSelection adds.
func (c Catalog) listUnstoredSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection, isListed func(name string) bool) ([]labels.Labels, error) {
	selection, sets := c.widenSelection(selection, isListed)
	published := topology.Published{Epoch: epoch, Lateness: c.service.Config.Cluster.GuessEpoch().Lateness}
	series, err := c.service.readUnstoredPoints(ctx, published, c.service.GetRuleSet(), selection)
	if err != nil {
		return nil, err
	}
	for _, member := range series {
		sets = append(sets, member.Labels)
	}
	return sets, nil
}
