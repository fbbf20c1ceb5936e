package node

import "context"

// deltasDocument exists once the cluster has had a marker of OTLP deltas. Until then no query looks for one.
const deltasDocument = "otlp-deltas"

func (n *Node) hasDeltas() bool {
	value, _ := n.coordinator.GetDocument(deltasDocument)
	return value != nil
}

func (n *Node) announceDeltas(ctx context.Context) error {
	if n.hasDeltas() {
		return nil
	}
	return n.coordinator.PutDocument(ctx, deltasDocument, []byte{1})
}
