package ingest

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest/batch"
	"panedb/internal/tenant"
)

// NewImportRelabeler returns a function that applies the metric_relabel_configs of the tenant of ctx to an imported series
// with sampleCount samples. That returns false for a dropped one. The rules do not see replica labels, which stay for Append.
func (s *Service) NewImportRelabeler(ctx context.Context) (func(series labels.Labels, sampleCount int) (labels.Labels, bool), error) {
	if err := tenant.ConfirmAccess(ctx); err != nil {
		return nil, err
	}
	tenants, id := s.config.Tenants, getTenant(ctx)
	if tenants == nil || len(tenants.GetLimits(id).RelabelConfigs) == 0 {
		return func(series labels.Labels, _ int) (labels.Labels, bool) { return series, true }, nil
	}
	rules, replicaLabels, builder := tenants.GetLimits(id).RelabelConfigs, s.config.GetReplicaLabels(), labels.NewBuilder(labels.EmptyLabels())
	return func(series labels.Labels, sampleCount int) (labels.Labels, bool) {
		result := batch.RelabelSeries(builder, labels.NewBuilder(series).Del(replicaLabels...).Labels(), id, rules)
		if result.IsEmpty() {
			tenants.RecordWrite(id, 0, 0, sampleCount)
			return result, false
		}
		builder.Reset(result)
		for _, name := range replicaLabels {
			if value := series.Get(name); value != "" {
				builder.Set(name, result.Get(name)+value)
			}
		}
		return builder.Labels(), true
	}, nil
}
