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
	published := topology.Published{Epoch: epoch, Lateness: c.service.config.Cluster.GuessEpoch().Lateness}
	series, err := c.service.readUnstoredPoints(ctx, published, set, selection)
	for _, member := range series {
		sets = append(sets, member.Labels)
	}
	return sets, err
}
