package node

import (
	"context"
	"path/filepath"

	"panedb/internal/api"
	"panedb/internal/ingest"
)

func (n *Node) startWritePath() {
	n.ingest = ingest.New(ingest.Config{
		View:       n.coordinator,
		Now:        n.coordinator.GetClusterTime,
		Transport:  n.transport,
		Host:       n.coordinator.Host(),
		Partitions: n.partitions,
		Limits:     n.config.WriteLimits,
		Tenants:    n.tenants,
		Documents:  n.coordinator,
		Budget:     n.memory,
		Logger:     n.config.Logger,
		Registerer: n.registry,

		GetReplicaLabels: n.coordinator.GetReplicaLabels,
		GetReplicaDeltas: n.coordinator.GetReplicaDeltas,
		GetClockSpread:   n.coordinator.GetClockSpread,

		PendingMetadataPath: filepath.Join(n.config.DataDirectory, "pending-metadata"),
	})
	ctx, cancel := context.WithCancel(context.Background())
	go n.ingest.ScheduleSwitches(ctx)
	go n.ingest.RetryMetadata(ctx)
	n.addCloser(func() error {
		cancel()
		return nil
	})
	n.server.Handle(api.Write, "POST "+ingest.RemoteWritePath, n.writers.wrapHandler(n.ingest.ServeRemoteWrite))
	n.server.Handle(api.Write, "POST "+ingest.OTLPPath, n.writers.wrapHandler(n.ingest.ServeOTLP))
	n.server.Handle(api.Write, "POST "+ingest.TextImportPath, n.writers.wrapHandler(n.ingest.ServeTextImport))
	n.server.HandleMetricMetadata(n.ingest.ReadMetadata)
}
