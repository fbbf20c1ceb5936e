package node

import (
	"context"
	"path/filepath"

	"panedb/internal/api"
	"panedb/internal/coordinator"
	"panedb/internal/operator"
	"panedb/internal/query"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

func (n *Node) startReadPath() error {
	evaluator := operator.New(operator.Config{
		Workers:        n.workerCount,
		PartitionLabel: n.coordinator.Map().PartitionLabel,
		Budget:         n.memory,
		Queue:          n.queue,
		Registerer:     n.registry,
	})
	n.summaries = summary.New(summary.Config{
		View:          n.coordinator,
		Transport:     n.transport,
		Partitions:    n.partitions,
		Evaluator:     evaluator,
		SummaryMemory: n.config.SummaryMemory,
		Budget:        n.memory,
		Queue:         n.queue,
		HasTenants:    n.tenants.HasTenants,
		CoreCount:     n.workerCount,
		Directory:     filepath.Join(n.config.DataDirectory, "tiles"),
		ClusterID:     n.coordinator.ClusterID(),
		Logger:        n.config.Logger,
		Registerer:    n.registry,
	})
	n.addCloser(func() error {
		n.summaries.Close()
		evaluator.Close()
		return nil
	})
	if err := n.createRules(); err != nil {
		return err
	}
	sources := n.rules.GetSources(tenant.Anonymous)
	n.engine = query.NewEngine(query.Config{
		Tenant:            tenant.Anonymous,
		Epochs:            coordinator.AnswerEpochs{Service: n.coordinator},
		GetClusterTime:    n.coordinator.GetClusterTime,
		GetClusterVersion: func() topology.ClusterVersion { return n.coordinator.Map().ClusterVersion },
		IsHistoryEnding:   n.coordinator.IsHistoryEnding,
		Summaries:         sources.Summaries,
		GetDeltaIndex:     func() topology.DeltaIndex { return topology.ReadDeltaIndex(n.coordinator) },
		DescribeCoverage:  sources.DescribeCoverage,
		GetTenantSources:  n.rules.GetSources,
		RestrictCoverage:  n.tenants.RestrictCoverage,
		Forwarder:         n.summaries,
		Views:             sources.Views,
		PartitionLabel:    n.coordinator.Map().PartitionLabel,
		Budget:            n.memory,
		Queue:             n.queue,
		Limits:            n.config.QueryLimits,
		Logger:            n.config.Logger,
		Registerer:        n.registry,
	})
	stopPrefetching := n.engine.StartPrefetching()
	n.addCloser(func() error {
		stopPrefetching()
		return nil
	})
	n.summaries.HandleForwarded(n.engine.ServeForwarded)
	n.server.CanCountSteps = func() bool { return !n.mayPrecedeVersion4() }
	n.server.HandleQueries(func(ctx context.Context) api.Engine { return n.engine.ForContext(ctx) })
	externalLabels, _ := parseExternalLabels(n.config.ExternalLabels) // Config.Validate has checked them.
	n.server.HandleExports(externalLabels, n.coordinator.GetReplicaLabels)
	n.server.HandleWatermark(n.coordinator.AdvanceWatermark)
	return nil
}

// advanceSummaries is the coordinator's callback, which can run during the start.
func (n *Node) advanceSummaries(ctx context.Context, epoch topology.Epoch) {
	if n.started.Load() {
		n.summaries.Advance(ctx, epoch)
		n.rules.Advance(ctx, epoch)
		n.engine.Advance(ctx, epoch)
	}
}
