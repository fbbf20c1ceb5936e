package node

import (
	"panedb/internal/placement"
)

func (n *Node) startPlacement() {
	service := placement.Start(placement.Config{
		Cluster: n.coordinator, Summaries: n.summaries, Transport: n.transport,
		Mode: placement.Mode(n.config.Placement), SummaryMemory: n.config.SummaryMemory,
		Logger: n.config.Logger, Registerer: n.registry,
	})
	n.addCloser(func() error {
		service.Close()
		return nil
	})
}
