package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"panedb/internal/replica"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// laggingRequest is the request of laggingMethod.
type laggingRequest struct {
	Partitions []topology.PartitionID
	Watermark  int64
	Limit      int
	// Tenant is the zero ID for tenant.Anonymous.
	Tenant tenant.ID `json:",omitzero"`
}

// ListLaggingProducers returns up to limit lagging producers of a tenant, the furthest behind first.
func (s *Service) ListLaggingProducers(ctx context.Context, tenantID tenant.ID, limit int) ([]watermark.LaggingProducer, error) {
	if err := tenantID.Validate(); err != nil {
		return nil, err
	} else if tenantID == tenant.Anonymous {
		tenantID = tenant.ID{}
	}
	routing, current := s.Map(), s.published.Get().Watermark
	partitionsByLeader := map[topology.NodeID][]topology.PartitionID{}
	for index := range routing.Partitions {
		leader := s.Leader(topology.PartitionID(index))
		partitionsByLeader[leader] = append(partitionsByLeader[leader], topology.PartitionID(index))
	}
	var mutex sync.Mutex
	var lagging []watermark.LaggingProducer
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentCalls)
	for leader, partitions := range partitionsByLeader {
		calls.Go(func() error {
			request := laggingRequest{Partitions: partitions, Watermark: current, Limit: limit, Tenant: tenantID}
			reply, err := inspectNode[[]watermark.LaggingProducer](ctx, s, leader, laggingMethod, request)
			if err != nil {
				return fmt.Errorf("list the lagging producers of node %d: %w", leader, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			lagging = watermark.TruncateLagging(append(lagging, reply...), limit)
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return lagging, nil
}

func (s *Service) handleLagging(_ context.Context, request laggingRequest) (lagging []watermark.LaggingProducer, _ error) {
	query := watermark.Request{Watermark: request.Watermark, Lateness: s.published.Get().GetLateness()}
	for _, partition := range request.Partitions {
		if _, found := s.host.Status(replica.PartitionGroup(partition)); !found {
			return nil, replica.ErrNoReplica.Errorf("node %d has no replica of partition %d", s.identity.Node, partition)
		}
		lagging = append(lagging, s.config.Partitions.ListLagging(partition, cmp.Or(request.Tenant, tenant.Anonymous), query, request.Limit)...)
	}
	return watermark.TruncateLagging(lagging, request.Limit), nil
}
