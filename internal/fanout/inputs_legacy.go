package fanout

import (
	"context"
	"errors"

	"panedb/internal/operator/inputs"
	"panedb/internal/topology"
)

// Before topology.ClusterVersion3, a node answers the requests of package inputs from its own replicas
// where it can. For the other partitions it uses the methods that the previous release has.

// maxLegacySampleBytes bounds the samples that one node sends for one inputs.GapRequest.
const maxLegacySampleBytes = 16 << 20

// MayHaveLegacyNodes reports a cluster before topology.ClusterVersion3.
func (s *Service) MayHaveLegacyNodes() bool {
	cluster := s.config.View.Map()
	return cluster == nil || cluster.ClusterVersion < topology.ClusterVersion3
}

// listLegacyChanges reports every series as changed, at the times that the bounds of an empty evaluation allow.
func (s *Service) listLegacyChanges(ctx context.Context, node topology.NodeID, batch inputBatch[inputs.ChangeRequest], assigned assignment) ([]inputs.MetricChanges, failures, error) {
	empty := Evaluation{Epoch: batch.epoch}
	for _, request := range batch.requests {
		empty.AddMetricNames([]string{request.MetricName})
	}
	bounds, failed, err := s.evaluateRemotely(ctx, node, empty, assigned, nil)
	changes := make([]inputs.MetricChanges, len(batch.requests))
	for i, request := range batch.requests {
		changes[i].All = inputs.GetUnlistedRange(request.Since, bounds.Changes[request.MetricName].GetLastEpoch())
	}
	return changes, failed, err
}

// listLegacyGaps gathers the samples of each source. It reports no gap for a source that has too many.
func (s *Service) listLegacyGaps(ctx context.Context, node topology.NodeID, batch inputBatch[inputs.GapRequest], assigned assignment) ([][]inputs.Report, failures, error) {
	reports := make([][]inputs.Report, len(batch.requests))
	for i, request := range batch.requests {
		selection := Selection{Tenant: batch.tenant, MatcherSets: request.Selectors, MinTime: request.Window.MinTime - request.History, MaxTime: request.Window.MaxTime, MaxBytes: maxLegacySampleBytes}
		selected, failed, err := samplesQuery.askRemoteNode(ctx, s, node, rawRequest{Selection: selection, epoch: batch.epoch}, assigned)
		if err == nil {
			err = failed.toError()
		}
		if err != nil && !errors.Is(err, ErrMemoryLimit) {
			return nil, nil, err
		}
		reports[i] = make([]inputs.Report, len(request.Reports))
		for _, series := range selected {
			request.AddSeries(reports[i], series.Labels, series.Timestamps, series.Values, series.Histograms)
		}
	}
	return reports, nil, nil
}
