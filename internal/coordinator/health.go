package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

const (
	// inspectionTimeout bounds one call that only reads a peer's state.
	inspectionTimeout = 2 * time.Second
	// maxConcurrentCalls bounds a call to many nodes.
	maxConcurrentCalls = 64
	// Status reports a watermark older than maxWatermarkAge and a clock off by over maxClockSkew.
	maxWatermarkAge = time.Minute
	maxClockSkew    = 5 * time.Second
)

// Status returns the state of the cluster.
func (s *Service) Status(ctx context.Context) Status {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	if status, err := decodeReply[Status](s.callCoordinator(ctx, statusMethod, metadata.Encode(struct{}{}))); err == nil {
		return status
	}
	catalog := s.getCatalog()
	health := epoch.Health{Clock: time.Now().UnixMilli(), Groups: make([]epoch.GroupHealth, len(catalog.Groups))}
	for _, local := range s.host.Statuses() {
		if int(local.Group) < len(health.Groups) {
			health.Groups[local.Group] = epoch.GroupHealth{Leader: local.Leader, WaitingFor: local.WaitingFor}
		}
	}
	status := buildStatus(catalog, s.published.get(), health)
	status.Problems = slices.Concat([]string{s.explainCoordinator()}, listWaits(status.Partitions))
	return status
}

func (s *Service) handleStatus(ctx context.Context, _ struct{}) (Status, error) {
	health, isCoordinator := inspectDriver(ctx, s, (*epoch.Driver).GetHealth)
	if !isCoordinator {
		return Status{}, ErrNoCoordinator.Errorf("node %d is not the coordinator", s.identity.Node)
	}
	state := s.state.get()
	status := buildStatus(state.Catalog, state.Published, health)
	status.Coordinator, status.Problems = s.identity.Node, listProblems(status, health)
	return status, nil
}

// ListSlowNodes returns the nodes that have long answered slowly. Only the coordinator knows any.
func (s *Service) ListSlowNodes(ctx context.Context) []topology.NodeID {
	nodes, _ := inspectDriver(ctx, s, (*epoch.Driver).ListSlowMembers)
	return nodes
}

// inspectDriver calls read on the goroutine of the Driver, and reports whether one runs.
func inspectDriver[T any](ctx context.Context, s *Service, read func(*epoch.Driver, int64) T) (value T, isRunning bool) {
	term, result := s.leadership.term.Load(), make(chan T, 1)
	if term != nil && term.submit(func(driver *epoch.Driver, now int64) { result <- read(driver, now) }) {
		select {
		case value = <-result:
			return value, true
		case <-term.ctx.Done():
		case <-ctx.Done():
		}
	}
	return value, false
}

func buildStatus(catalog *metadata.Catalog, published Published, health epoch.Health) Status {
	status := Status{
		ClusterID: catalog.ClusterID, Epoch: published.Number, Watermark: published.Watermark, Clock: health.Clock,
		Producers: published.Producers, LaggingProducers: published.LaggingProducers, ReplicaCount: catalog.ReplicaCount,
	}
	totals, isMember := map[topology.NodeID]NodeStatus{}, map[topology.NodeID]bool{}
	for index, group := range catalog.Groups {
		soft := health.Groups[index]
		described := GroupStatus{Leader: soft.Leader, Replicas: group.Replicas, WaitingFor: soft.WaitingFor, Series: soft.Series, DiskBytes: soft.DiskBytes}
		if !slices.Equal(group.Desired, group.Replicas) {
			described.Target = group.Desired
		}
		for _, id := range slices.Concat(group.Replicas, group.Desired) {
			isMember[id] = true
		}
		if index == 0 {
			status.Metadata = described
			continue
		}
		status.Partitions = append(status.Partitions, described)
		for _, id := range group.Replicas {
			total := totals[id]
			total.Replicas++
			total.Series += soft.Series
			if id == soft.Leader {
				total.Leaders++
			}
			totals[id] = total
		}
	}
	for _, node := range catalog.ListNodes() {
		described := totals[node.ID]
		described.ID, described.PeerAddress, described.ClientAddress, described.Zone = node.ID, node.PeerAddress, node.ClientAddress, node.Zone
		described.Alive, described.State, described.DiskBytes = node.Alive, string(node.State), health.Nodes[node.ID].DiskBytes
		if node.State == metadata.Draining && !isMember[node.ID] {
			described.State = "drained"
		}
		if node.State != metadata.Lost || isMember[node.ID] {
			status.Nodes = append(status.Nodes, described)
		}
	}
	return status
}

func listProblems(status Status, health epoch.Health) []string {
	problems, isAlive := []string{}, map[topology.NodeID]bool{}
	addProblem := func(format string, arguments ...any) { problems = append(problems, fmt.Sprintf(format, arguments...)) }
	for _, node := range status.Nodes {
		isAlive[node.ID] = node.Alive
		soft := health.Nodes[node.ID]
		switch skew := time.Duration(soft.ClockSkew) * time.Millisecond; {
		case node.State == string(metadata.Lost):
			addProblem("node %d is lost; its %d replicas are being replaced", node.ID, node.Replicas)
		case !node.Alive:
			addProblem("node %d (%s) is unreachable; restart it, or run `panedb node remove %d`", node.ID, node.PeerAddress, node.ID)
		case soft.Slow:
			addProblem("node %d (%s) answers slowly, so it leads no partitions; check its CPU, disk and network", node.ID, node.PeerAddress)
		case skew.Abs() > maxClockSkew:
			addProblem("the clock of node %d differs from the cluster's by %s; synchronize it", node.ID, skew.Round(time.Second))
		}
	}
	var leaderless []int
	for index, partition := range status.Partitions {
		if !isAlive[partition.Leader] && len(partition.WaitingFor) == 0 {
			leaderless = append(leaderless, index)
		}
	}
	if len(leaderless) > 0 {
		addProblem("there is no leader in %s; a majority of the replicas must be reachable", describePartitions(leaderless))
	}
	problems = append(problems, listWaits(status.Partitions)...)
	switch age := time.Duration(status.Clock-status.Watermark) * time.Millisecond; {
	case status.Watermark != 0 && age > maxWatermarkAge:
		addProblem("the watermark is %s behind the clock; producers are sending history or a backlog, a partition cannot take writes, or no sample has confirmed a jump of the clock", age.Round(time.Second))
	case age < -maxWatermarkAge:
		addProblem("the watermark is %s ahead of the clock; the clock is slow now, or was fast earlier", -age.Round(time.Second))
	}
	return problems
}

// listWaits returns one sentence per set of nodes that partitions wait for.
func listWaits(partitions []GroupStatus) []string {
	indexesByNodes := map[string][]int{}
	for index, partition := range partitions {
		if len(partition.WaitingFor) > 0 {
			key := formatNodes(partition.WaitingFor, " ")
			indexesByNodes[key] = append(indexesByNodes[key], index)
		}
	}
	var waits []string
	for _, key := range slices.Sorted(maps.Keys(indexesByNodes)) {
		indexes := indexesByNodes[key]
		waits = append(waits, describeWait(describePartitions(indexes), partitions[indexes[0]].WaitingFor))
	}
	return waits
}

// describePartitions names a few partitions and counts the rest.
func describePartitions(indexes []int) string {
	const maxNamed = 8
	switch {
	case len(indexes) == 1:
		return fmt.Sprintf("partition %d", indexes[0])
	case len(indexes) <= maxNamed:
		return fmt.Sprintf("partitions %v", indexes)
	default:
		return fmt.Sprintf("partitions %v and %d more", indexes[:maxNamed], len(indexes)-maxNamed)
	}
}

// laggingRequest is the request of laggingMethod.
type laggingRequest struct {
	Partitions []topology.PartitionID
	Watermark  int64
	Limit      int
}

// ListLaggingProducers returns up to limit lagging producers, the furthest behind first.
func (s *Service) ListLaggingProducers(ctx context.Context, limit int) ([]watermark.LaggingProducer, error) {
	routing, current := s.Map(), s.published.get().Watermark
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
			request := laggingRequest{Partitions: partitions, Watermark: current, Limit: limit}
			reply, err := inspectNode[[]watermark.LaggingProducer](ctx, s, leader, laggingMethod, request)
			mutex.Lock()
			defer mutex.Unlock()
			lagging = watermark.TruncateLagging(append(lagging, reply...), limit)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return lagging, nil
}

func (s *Service) handleLagging(_ context.Context, request laggingRequest) (lagging []watermark.LaggingProducer, _ error) {
	query := watermark.Request{Watermark: request.Watermark, Lateness: topology.MaxLateness}
	for _, partition := range request.Partitions {
		if _, found := s.host.Status(replica.PartitionGroup(partition)); !found {
			return nil, replica.ErrNoReplica.Errorf("node %d has no replica of partition %d", s.identity.Node, partition)
		}
		lagging = append(lagging, s.config.Partitions.ListLagging(partition, query, request.Limit)...)
	}
	return watermark.TruncateLagging(lagging, request.Limit), nil
}

// inspectNode calls a method of one node with a short timeout.
func inspectNode[Reply any](ctx context.Context, s *Service, node topology.NodeID, method string, request any) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	return decodeReply[Reply](s.config.Transport.Call(ctx, s.resolveAddress(node), method, metadata.Encode(request)))
}
