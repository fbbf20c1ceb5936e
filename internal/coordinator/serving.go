package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// The checks are servingInterval apart, or servingRetryInterval after a failure, plus servingSpacing per node.
	servingInterval      = time.Second
	servingRetryInterval = 100 * time.Millisecond
	servingSpacing       = 3 * time.Millisecond
	// maxServingGap is how long the checks may fail, as during an election, before the node is not ready.
	maxServingGap = 5 * time.Second
)

var (
	errServingUnchecked = errors.New("the node has not yet checked that it reaches its peers and that all partitions serve")
	errCannotDial       = errors.New("this node cannot connect to its peers")
)

// runServingCheck maintains s.servingFault. A node's own replicas do not show whether it can take
// writes and answer queries: those need every partition, and links that work in both directions.
func (s *Service) runServingCheck() {
	var succeededAt time.Time
	for {
		interval := servingRetryInterval
		var err error
		if succeededAt.IsZero() {
			err = s.checkOutboundConnection()
		}
		if err == nil {
			err = cmp.Or(s.checkPartitionsServe(), s.checkAlive())
		}
		if err == nil {
			succeededAt, interval = time.Now(), servingInterval
		}
		interval += time.Duration(len(s.getCatalog().Nodes)) * servingSpacing
		if err == nil || time.Since(succeededAt) > maxServingGap+interval {
			s.servingFault.Set(err)
		}
		if !syncutil.Sleep(s.ctx, interval) {
			return
		}
	}
}

func (s *Service) checkPartitionsServe() error {
	ctx, cancel := context.WithTimeout(s.ctx, inspectionTimeout)
	defer cancel()
	problem, err := decodeReply[string](s.callCoordinatorOnce(ctx, servingMethod, metadata.Encode(struct{}{})))
	if problem != "" {
		return errors.New(problem)
	}
	return err
}

// handleServing returns the reason why the cluster refuses writes or queries, or "".
func (s *Service) handleServing(ctx context.Context, _ struct{}) (string, error) {
	health, isCoordinator := s.readDriverHealth(ctx)
	if !isCoordinator || !s.hasComparedSettings.Load() {
		return "", s.newNotCoordinatorError()
	}
	var stopped []int
	for index, group := range health.Groups[1:] {
		if !group.IsServing {
			stopped = append(stopped, index)
		}
	}
	switch {
	case len(stopped) > 0:
		return fmt.Sprintf("writes and queries are refused because of %s; `panedb status` names the cause", membership.DescribePartitions(stopped)), nil
	case !health.ServesEpoch:
		return "the coordinator has not published a recent epoch", nil
	}
	return "", nil
}

// checkAlive fails while the coordinator, which compares the links of all nodes, does not count this one as alive.
func (s *Service) checkAlive() error {
	if !s.Map().Nodes[s.identity.Node].Alive {
		return errors.New("this node cannot connect to its peers, or they cannot connect to it; `panedb status` names the cause")
	}
	return nil
}

// checkOutboundConnection dials a random live peer. Just after a start, no link has been measured yet.
func (s *Service) checkOutboundConnection() error {
	var live []topology.NodeID
	for id, node := range s.Map().Nodes {
		if node.Alive && id != s.identity.Node {
			live = append(live, id)
		}
	}
	if len(live) == 0 {
		return nil
	}
	if peer := live[rand.IntN(len(live))]; !s.config.Transport.CanDial(s.ctx, s.resolveAddress(peer)) {
		return fmt.Errorf("%w, such as node %d", errCannotDial, peer)
	}
	return nil
}
