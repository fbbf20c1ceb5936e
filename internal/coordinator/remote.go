package coordinator

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/retry"
	"panedb/internal/rpc"
	"panedb/internal/topology"
)

// The rpc methods. Rounds and epoch reads use the control lane, which is the only lasting connection
// between a metadata voter and most nodes. Catalogs and documents, which can be large, use the admin lane.
const (
	directiveMethod     = "control.directive"
	reportMethod        = "control.report"
	readEpochMethod     = "control.read-epoch"
	waitEpochMethod     = "control.wait-epoch"
	servingMethod       = "control.serving"
	epochAgesMethod     = "control.epoch-ages"
	inspectMethod       = "admin.inspect"
	proposeMethod       = "admin.propose"
	statusMethod        = "admin.status"
	laggingMethod       = "admin.lagging"
	demoteMethod        = "admin.demote"
	recoverMethod       = "admin.recover"
	replicaLabelsMethod = "admin.replica-labels"
	replicaDeltasMethod = "admin.replica-deltas"
	announceMethod      = "admin.announce"
)

const (
	// coordinatorTimeout bounds the retries of a call that needs the coordinator.
	coordinatorTimeout = 10 * time.Second
	retryDelay         = 30 * time.Millisecond
	// adminIdleTimeout closes the connections of founding, registration and catalog changes.
	adminIdleTimeout = 30 * time.Second
)

// coordinatorLink is the presumed coordinator. Its context ends when another one is known, which
// cancels the calls that a paused or disconnected coordinator would never answer.
type coordinatorLink struct {
	address string
	ctx     context.Context
	cancel  context.CancelFunc
}

func newCoordinatorLink(ctx context.Context, address string) *coordinatorLink {
	link := &coordinatorLink{address: address}
	link.ctx, link.cancel = context.WithCancel(ctx)
	return link
}

func (s *Service) setCoordinator(address string) {
	s.coordinator.Update(func(current *coordinatorLink) (*coordinatorLink, bool) {
		if current.address == address {
			return current, false
		}
		current.cancel()
		return newCoordinatorLink(s.ctx, address), true
	})
}

// CoordinatorAddress returns the peer address of the presumed coordinator, or "".
func (s *Service) CoordinatorAddress() string { return s.coordinator.Get().address }

func configureLanes(transport *rpc.Transport) {
	transport.ConfigureLane("control", rpc.Lane{IsShared: true})
	transport.ConfigureLane("admin", rpc.Lane{IdleTimeout: adminIdleTimeout})
}

// peerDirectory is the rpc.Directory of a Service.
type peerDirectory struct{ service *Service }

func (d peerDirectory) IsMember(address string) bool {
	return d.service.getCatalog().FindAddress(address) != 0
}

func (d peerDirectory) AllowsLossNotices() bool {
	return d.service.Map().ClusterVersion >= topology.ClusterVersion6
}

// ChooseRelay prefers a live node. A node that the coordinator cannot reach has an old list of
// those, so it sometimes takes any. Across zones it prefers a third zone, since the cut may be between the two.
func (d peerDirectory) ChooseRelay(target string) string {
	var live, inThirdZone, all []string
	catalog := d.service.getCatalog()
	ownZone, targetZone := d.service.config.Zone, catalog.Nodes[catalog.FindAddress(target)].Zone
	for id, node := range d.service.Map().Nodes {
		if id == d.service.identity.Node || node.PeerAddress == target {
			continue
		}
		all = append(all, node.PeerAddress)
		if node.Alive {
			live = append(live, node.PeerAddress)
			if ownZone != targetZone && node.Zone != ownZone && node.Zone != targetZone {
				inThirdZone = append(inThirdZone, node.PeerAddress)
			}
		}
	}
	if len(all) == 0 {
		return ""
	}
	if len(inThirdZone) > 0 && rand.IntN(4) > 0 {
		return inThirdZone[rand.IntN(len(inThirdZone))]
	}
	candidates := append(live, all[rand.IntN(len(all))])
	return candidates[rand.IntN(len(candidates))]
}

func (s *Service) registerHandlers() {
	transport := s.config.Transport
	transport.SetDirectory(peerDirectory{s})
	transport.HandleMessage(directiveMethod, s.receiveDirective)
	transport.HandleMessage(reportMethod, s.receiveReport)
	transport.Handle(readEpochMethod, s.handleReadEpoch)
	transport.Handle(quorumReadMethod, s.handleQuorumRead)
	transport.Handle(waitEpochMethod, s.handleWaitEpoch)
	transport.Handle(deltaMethod, s.handleDelta)
	handle(s, proposeMethod, s.handleProposal)
	handle(s, statusMethod, s.handleStatus)
	handle(s, inspectMethod, s.handleInspection)
	handle(s, laggingMethod, s.handleLagging)
	handle(s, demoteMethod, s.handleDemotion)
	handle(s, recoverMethod, s.handleRecovery)
	handle(s, announceMethod, s.handleAnnouncement)
	handle(s, replicaLabelsMethod, s.handleReplicaLabels)
	handle(s, replicaDeltasMethod, s.handleReplicaDeltas)
	handle(s, epochAgesMethod, s.handleEpochAges)
	handle(s, servingMethod, s.handleServing)
	handle(s, bootstrap.JoinMethod, s.HandleJoin)
}

// send sends a one-way message or, if address is this node's, passes it to receive.
func (s *Service) send(address, method string, payload []byte, receive func([]byte)) {
	if address == s.config.Transport.Address() {
		receive(payload)
		return
	}
	s.config.Transport.Send(address, method, payload)
}

// handle registers a method whose request and reply use metadata.Encode.
func handle[Request, Reply any](s *Service, method string, handler func(context.Context, Request) (Reply, error)) {
	s.config.Transport.Handle(method, func(ctx context.Context, data []byte) ([]byte, error) {
		request, err := metadata.Decode[Request](data)
		if err != nil {
			return nil, err
		}
		reply, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		return metadata.Encode(reply), nil
	})
}

// decodeReply decodes the result of a call to a method that handle registered.
func decodeReply[Reply any](data []byte, err error) (reply Reply, _ error) {
	if err != nil {
		return reply, err
	}
	return metadata.Decode[Reply](data)
}

// callCoordinatorOnce calls the presumed coordinator.
func (s *Service) callCoordinatorOnce(ctx context.Context, method string, request []byte) ([]byte, error) {
	link := s.coordinator.Get()
	if link.address == "" {
		return nil, errors.New("no coordinator has contacted this node")
	}
	ctx, cancel := withCancelFrom(ctx, link.ctx)
	defer cancel()
	return s.config.Transport.Call(ctx, link.address, method, request)
}

// callCoordinator calls an idempotent method on whichever node is or becomes the coordinator.
func (s *Service) callCoordinator(ctx context.Context, method string, request []byte) (reply []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	err = s.retryCall(ctx, func() (err error) {
		reply, err = s.callCoordinatorOnce(ctx, method, request)
		return err
	})
	return reply, err
}

// retryCall repeats attempt until it succeeds, is refused as invalid, or ctx ends. The delay grows
// with the cluster, all of whose nodes may be retrying.
func (s *Service) retryCall(ctx context.Context, attempt func() error) error {
	runContext, cancel := withCancelFrom(ctx, s.ctx)
	defer cancel()
	policy := retry.Policy{MinDelay: retryDelay, MaxDelay: time.Duration(len(s.getCatalog().Nodes)) * time.Millisecond}
	err := policy.Run(runContext, func() error {
		err := attempt()
		if metadata.IsInvalid(err) {
			return retry.MarkPermanent(err)
		}
		return err
	})
	switch {
	case err == nil || metadata.IsInvalid(err):
		return err
	case s.ctx.Err() != nil:
		return replica.ErrClosed.Errorf("node %d is stopping", s.identity.Node)
	case errors.Is(ctx.Err(), context.Canceled):
		return ctx.Err()
	default:
		return ErrNoCoordinator.Errorf("%s: %v", s.explainCoordinator(), err)
	}
}

// explainCoordinator says what this node knows about a coordinator that does not answer.
func (s *Service) explainCoordinator() string {
	if reason := s.config.Gate.GetReason(); reason != nil {
		return reason.Error()
	}
	if status, found := s.host.Status(replica.MetadataGroup); found && len(status.WaitingFor) > 0 {
		return membership.DescribeWait("the metadata group", status.WaitingFor)
	}
	return "no coordinator answered; a majority of the metadata group, nodes " + membership.FormatNodes(s.getCatalog().Groups[0].Replicas, ", ") + ", must be reachable"
}
