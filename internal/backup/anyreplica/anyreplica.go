// Package anyreplica calls one replica of a partition, for administrative reads that are
// too rare to need hedging.
package anyreplica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"panedb/internal/coordinator"
	"panedb/internal/rpc"
	"panedb/internal/topology"
)

// replicaTimeout is how long one replica may take before the next is asked.
const replicaTimeout = 15 * time.Second

// Call tries the local replica, the live ones and then the others, and returns the first
// reply. If there is none, the error describes the last failure.
func Call(ctx context.Context, view *coordinator.Service, transport *rpc.Transport, partition topology.PartitionID, method string, request []byte) ([]byte, error) {
	cluster := view.Map()
	getRank := func(node topology.NodeID) int {
		if node == view.LocalNode() {
			return 0
		} else if cluster.Nodes[node].Alive {
			return 1
		}
		return 2
	}
	replicas := slices.Clone(cluster.Partitions[partition].Replicas)
	slices.SortStableFunc(replicas, func(a, b topology.NodeID) int { return getRank(a) - getRank(b) })
	err := errors.New("it has no replica")
	for _, node := range replicas {
		callContext, cancel := context.WithTimeout(ctx, replicaTimeout)
		reply, callErr := transport.Call(callContext, cluster.Nodes[node].PeerAddress, method, request)
		cancel()
		if callErr == nil {
			return reply, nil
		}
		err = fmt.Errorf("node %d: %w", node, callErr)
	}
	return nil, err
}
