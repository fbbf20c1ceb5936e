// Package coordinator forms the cluster and drives its epochs.
package coordinator

import (
	"context"
	"errors"

	"panedb/internal/replica"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// Published is an epoch that queries may read.
type Published struct {
	topology.Epoch
	Producers        int
	LaggingProducers int
}

// Service runs on every node. It implements topology.View.
type Service struct{}

// Start opens the node's identity, or blocks until it has founded or joined a cluster, and then
// opens the replica host. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Service, error) { return nil, errors.ErrUnsupported }

// Close hands over this node's leaderships and closes the replica host, but not the transport.
func (s *Service) Close() error { return nil }

// Host returns the node's replica host.
func (s *Service) Host() *replica.Host { return nil }

// LocalNode implements topology.View.
func (s *Service) LocalNode() topology.NodeID { return 0 }

// Map implements topology.View. It is never nil.
func (s *Service) Map() *topology.Map { return nil }

// Leader implements topology.View.
func (s *Service) Leader(partition topology.PartitionID) topology.NodeID { return 0 }

// ReadEpoch returns the newest published epoch, linearizably.
func (s *Service) ReadEpoch(ctx context.Context) (Published, error) { return Published{}, nil }

// WaitEpoch returns an epoch that was opened after the call and has at least minWatermark.
func (s *Service) WaitEpoch(ctx context.Context, minWatermark int64) (Published, error) {
	return Published{}, nil
}

// WaitPublished returns a published epoch whose number is above afterNumber.
func (s *Service) WaitPublished(ctx context.Context, afterNumber uint64) (Published, error) {
	return Published{}, nil
}

// PutDocument replicates a document to every node. An empty value deletes it.
func (s *Service) PutDocument(ctx context.Context, key string, value []byte) error { return nil }

// GetDocument returns the local copy of a document (read-only, nil if absent) and a channel that
// is closed when any document changes.
func (s *Service) GetDocument(key string) (value []byte, changed <-chan struct{}) { return nil, nil }

// IsCoordinator reports whether this node leads the metadata group.
func (s *Service) IsCoordinator() bool { return false }

// CoordinatorAddress returns the peer address of the presumed coordinator, or "".
func (s *Service) CoordinatorAddress() string { return "" }

// Ready returns nil once the node can take writes and answer queries, or the reason why not.
func (s *Service) Ready() error { return nil }

// Status returns the state of the cluster.
func (s *Service) Status(ctx context.Context) Status { return Status{} }

// ListLaggingProducers returns up to limit lagging producers, the furthest behind first.
func (s *Service) ListLaggingProducers(ctx context.Context, limit int) ([]watermark.LaggingProducer, error) {
	return nil, nil
}

// SetDraining starts or cancels moving all replicas off a node.
func (s *Service) SetDraining(ctx context.Context, node topology.NodeID, draining bool) error {
	return nil
}

// RemoveNode removes a node that is drained or unreachable, if that can lose no data.
func (s *Service) RemoveNode(ctx context.Context, node topology.NodeID) error { return nil }

// ForceRemoveNodes declares nodes lost for good, which restarts the groups that wait for them. It
// needs no coordinator. Unless confirm is set, it only reports what may be lost.
func (s *Service) ForceRemoveNodes(ctx context.Context, nodes []topology.NodeID, confirm bool) (Recovery, error) {
	return Recovery{}, nil
}
