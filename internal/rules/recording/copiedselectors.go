package recording

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/query"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// ListCopiedSelectors implements query.Copier.
func (v Views) ListCopiedSelectors(read query.CopiedSelector) (copied []query.CopiedSelector) {
	for _, selector := range v.service.GetRuleSet().ListCopiedSelectors(read)[1:] {
		copied = append(copied, selector.CopiedSelector)
	}
	return copied
}

// ListStoredSeries implements query.Copier.
func (v Views) ListStoredSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]labels.Labels, error) {
	return v.service.Config.Summaries.ListSeries(ctx, epoch, selection)
}
