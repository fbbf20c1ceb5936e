package node

import (
	"context"

	"panedb/internal/coordinator"
	"panedb/internal/operator"
	"panedb/internal/query"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

func (n *Node) startReadPath() error {
	evaluator := operator.New(operator.Config{
		PartitionLabel: n.coordinator.Map().PartitionLabel,
		MemoryLimit:    n.config.RebuildMemory,
		CacheBytes:     n.config.MemoryLimit / 16,
		LookaheadBytes: n.config.MemoryLimit / 12,
		Registerer:     n.registry,
	})
	n.summaries = summary.New(summary.Config{
		View:          n.coordinator,
		Transport:     n.transport,
		Partitions:    n.partitions,
		Evaluator:     evaluator,
		SummaryMemory: n.config.SummaryMemory,
		RebuildMemory: n.config.RebuildMemory,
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
	n.engine = query.NewEngine(query.Config{
		Epochs:         epochSource{n.coordinator},
		Summaries:      n.rules.GetCatalog(),
		Forwarder:      n.summaries,
		Views:          n.rules.GetViews(),
		PartitionLabel: n.coordinator.Map().PartitionLabel,
		Limits:         n.config.QueryLimits,
		Logger:         n.config.Logger,
		Registerer:     n.registry,
	})
	n.summaries.HandleForwarded(n.engine.ServeForwarded)
	n.server.HandleQueries(n.engine)
	return nil
}

// advanceSummaries is the coordinator's callback, which can run during the start.
func (n *Node) advanceSummaries(ctx context.Context, epoch topology.Epoch) {
	if n.started.Load() {
		n.summaries.Advance(ctx, epoch)
	}
}

// epochSource implements query.Epochs.
type epochSource struct{ coordinator *coordinator.Service }

func (s epochSource) ReadEpoch(ctx context.Context) (query.Published, error) {
	return convertPublished(s.coordinator.ReadEpoch(ctx))
}

func (s epochSource) WaitEpoch(ctx context.Context, minWatermark int64) (query.Published, error) {
	return convertPublished(s.coordinator.WaitEpoch(ctx, minWatermark))
}

func convertPublished(published coordinator.Published, err error) (query.Published, error) {
	return query.Published{Epoch: published.Epoch, Producers: published.Producers, LaggingProducers: published.LaggingProducers}, err
}
