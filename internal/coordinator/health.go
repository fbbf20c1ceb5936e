package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// inspectionTimeout bounds one call that only reads a peer's state.
	inspectionTimeout = 2 * time.Second
	// maxConcurrentCalls bounds a call to many nodes.
	maxConcurrentCalls = 64
)

// statusRequest is the request of statusMethod. A coordinator of an earlier release ignores its fields.
type statusRequest struct {
	NeedsNewReports bool `json:",omitempty"`
}

// Status returns the state of the cluster, by reports that are up to epoch.MaxReportAge old.
func (s *Service) Status(ctx context.Context) Status {
	return s.fetchStatus(ctx, statusRequest{}, inspectionTimeout)
}

// ConfirmStatus is Status, but counts a node as alive only if it has answered a round that began after the call.
func (s *Service) ConfirmStatus(ctx context.Context) Status {
	return s.fetchStatus(ctx, statusRequest{NeedsNewReports: true}, inspectionTimeout+epoch.MaxReportAge)
}

func (s *Service) fetchStatus(ctx context.Context, request statusRequest, timeout time.Duration) Status {
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if status, err := decodeReply[Status](s.callCoordinator(callContext, statusMethod, metadata.Encode(request))); err == nil {
		return status
	}
	catalog := s.getCatalog()
	status := buildStatus(catalog, 0, s.published.Get(), s.surveyHealth(ctx, catalog))
	if reason := s.config.Gate.GetReason(); reason != nil {
		status.Problems = slices.Insert(status.Problems, 0, reason.Error())
	}
	return status
}

func (s *Service) handleStatus(ctx context.Context, request statusRequest) (Status, error) {
	health, isCoordinator := s.readDriverHealth(ctx)
	// A report of this round can arrive after its node has stopped. Within epoch.MaxReportAge of
	// that, each node has answered a later round or has left health.Nodes.
	for round := health.Round; isCoordinator && request.NeedsNewReports && hasReportUpTo(health, round); {
		if !syncutil.Sleep(ctx, retryDelay) {
			return Status{}, ctx.Err()
		}
		health, isCoordinator = s.readDriverHealth(ctx)
	}
	if !isCoordinator {
		return Status{}, s.newNotCoordinatorError()
	}
	return buildStatus(s.getCatalog(), s.identity.Node, s.state.Get().Published, health), nil
}

func hasReportUpTo(health epoch.Health, round uint64) bool {
	for _, node := range health.Nodes {
		if node.ReportedRound <= round {
			return true
		}
	}
	return false
}

// inspection is the reply of inspectMethod.
type inspection struct {
	Node      topology.NodeID
	Condition epoch.Condition
	Groups    []epoch.GroupReport
}

func (s *Service) handleInspection(context.Context, struct{}) (inspection, error) {
	statuses, catalog := s.host.Statuses(), s.getCatalog()
	return inspection{Node: s.identity.Node, Condition: s.getCondition(statuses, catalog), Groups: describeGroups(statuses, catalog, s.usage.Get())}, nil
}

// surveyHealth asks every node for what it would report to a coordinator.
func (s *Service) surveyHealth(ctx context.Context, catalog *metadata.Catalog) epoch.Health {
	health := epoch.Health{
		Clock: s.GetClusterTime().UnixMilli(), Nodes: map[topology.NodeID]epoch.NodeHealth{},
		Groups: slices.Repeat([]epoch.GroupHealth{{Series: epoch.UnknownSize, DiskBytes: epoch.UnknownSize}}, len(catalog.Groups)),
	}
	for id, reply := range inspectNodes[inspection](ctx, s, catalog, inspectMethod, struct{}{}) {
		if reply.Node != id {
			continue
		}
		health.Nodes[id] = epoch.NodeHealth{Condition: reply.Condition}
		for _, reported := range reply.Groups {
			if reported.Group >= len(health.Groups) {
				continue
			}
			group := &health.Groups[reported.Group]
			group.WaitingFor = slices.Compact(slices.Sorted(slices.Values(slices.Concat(group.WaitingFor, reported.WaitingFor))))
			if reported.IsLeader {
				group.Leader, group.IsServing, group.Behind = id, reported.Serving, reported.Behind
				group.Series, group.DiskBytes = reported.Series, reported.DiskBytes
			}
		}
	}
	return health
}

// readDriverHealth reports false unless this node runs a Driver.
func (s *Service) readDriverHealth(ctx context.Context) (health epoch.Health, isRunning bool) {
	term, result := s.leadership.term.Load(), make(chan epoch.Health, 1)
	if term != nil && term.submit(func(driver *epoch.Driver, now int64) { result <- driver.GetHealth(now) }) {
		select {
		case health = <-result:
			return health, true
		case <-term.ctx.Done():
		case <-ctx.Done():
		}
	}
	return health, false
}

// inspectNodes calls a method of every member, and returns the replies that arrive.
func inspectNodes[Reply any](ctx context.Context, s *Service, catalog *metadata.Catalog, method string, request any) map[topology.NodeID]Reply {
	var members []topology.NodeID
	for id, node := range catalog.Nodes {
		if node.State != metadata.Lost {
			members = append(members, id)
		}
	}
	return callNodes[Reply](ctx, s, members, method, request)
}

// callNodes calls a method of nodes, and returns the replies that arrive.
func callNodes[Reply any](ctx context.Context, s *Service, nodes []topology.NodeID, method string, request any) map[topology.NodeID]Reply {
	return callNodesWithTimeout[Reply](ctx, s, nodes, method, request, inspectionTimeout)
}

func callNodesWithTimeout[Reply any](ctx context.Context, s *Service, nodes []topology.NodeID, method string, request any, timeout time.Duration) map[topology.NodeID]Reply {
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	replies := map[topology.NodeID]Reply{}
	for _, id := range nodes {
		calls.Go(func() error {
			if reply, err := callNode[Reply](ctx, s, id, method, request, timeout); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[id] = reply
			}
			return nil
		})
	}
	_ = calls.Wait() // no call returns an error
	return replies
}

// inspectNode calls a method of one node with a short timeout.
func inspectNode[Reply any](ctx context.Context, s *Service, node topology.NodeID, method string, request any) (Reply, error) {
	return callNode[Reply](ctx, s, node, method, request, inspectionTimeout)
}

func callNode[Reply any](ctx context.Context, s *Service, node topology.NodeID, method string, request any, timeout time.Duration) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return decodeReply[Reply](s.config.Transport.Call(ctx, s.resolveAddress(node), method, metadata.Encode(request)))
}

// callAddresses runs call, with a short timeout, for each distinct address of another node.
func (s *Service) callAddresses(addresses []string, call func(ctx context.Context, address string)) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		if address == "" || address == s.config.Transport.Address() {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(s.ctx, inspectionTimeout)
			defer cancel()
			call(ctx, address)
			return nil
		})
	}
	_ = calls.Wait() // no call returns an error
}
