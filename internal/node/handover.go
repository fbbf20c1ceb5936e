package node

import (
	"time"

	"panedb/internal/handover"
)

// handoverTimeout bounds how long a stopping node warms its successors. It is part of drainTimeout.
const handoverTimeout = 20 * time.Second

func (n *Node) startHandover() {
	n.handover = handover.New(handover.Config{
		Cluster: n.coordinator, Transport: n.transport, Summaries: n.summaries, Holders: []handover.Holder{n.placement, n.engine},
		SaveAnswers: n.engine.SaveAnswers, Logger: n.config.Logger, Registerer: n.registry,
	})
	n.handover.Start()
	n.addCloser(func() error {
		n.handover.Close()
		return nil
	})
}
