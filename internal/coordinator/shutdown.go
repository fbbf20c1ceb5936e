package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"panedb/internal/coordinator/membership"
	"panedb/internal/replica"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// demotionTimeout and handoverTimeout bound the demotions and the leadership transfers of Close.
	demotionTimeout      = 6 * time.Second
	handoverTimeout      = time.Second
	demotionPollInterval = 100 * time.Millisecond
	// compactionTimeout bounds the start of the checkpoints of Close. The next start replays what they have not covered.
	compactionTimeout = 10 * time.Second
)

// Close hands over this node's leaderships and closes the replica host, but not the transport.
func (s *Service) Close() error {
	s.demoteUnreachableVoters()
	ctx, cancel := context.WithTimeout(s.ctx, handoverTimeout)
	defer cancel()
	if err := s.host.TransferAllLeadership(ctx); err != nil {
		s.logger.Debug("stopping without a complete leadership transfer", "err", err)
	}
	s.stopGoroutines()
	s.host.CompactLog(compactionTimeout)
	return s.host.Close()
}

func (s *Service) stopGoroutines() {
	s.spawnMutex.Lock()
	s.cancel()
	s.spawnMutex.Unlock()
	s.goroutines.Wait()
}

// demoteUnreachableVoters waits until no local group has an unreachable voter that it can demote.
// Under I1 this node's restart would wait for that voter, and the group could no longer demote it.
func (s *Service) demoteUnreachableVoters() {
	ctx, cancel := context.WithTimeout(s.ctx, demotionTimeout)
	defer cancel()
	isVoter := map[topology.NodeID]bool{}
	for _, status := range s.host.Statuses() {
		for _, voter := range status.Voters {
			isVoter[voter] = true
		}
	}
	var unreachable []topology.NodeID
	canDemote := func(status replica.Status) bool {
		return !status.Recovering && len(membership.ListSurvivors(status.Voters, unreachable)) < len(status.Voters) && membership.HasMajorityWithout(status.Voters, unreachable)
	}
	for isWaiting := true; isWaiting; {
		asked := membership.ListSurvivors(slices.Collect(maps.Keys(isVoter)), unreachable)
		replies := callNodes[topology.NodeID](ctx, s, asked, demoteMethod, unreachable)
		unreachable = append(unreachable, slices.DeleteFunc(asked, func(id topology.NodeID) bool { return replies[id] == id })...)
		if !slices.ContainsFunc(s.host.Statuses(), canDemote) {
			return
		}
		isWaiting = syncutil.Sleep(ctx, demotionPollInterval)
	}
}

func (s *Service) handleDemotion(_ context.Context, nodes []topology.NodeID) (topology.NodeID, error) {
	s.host.DemoteSilentVoters(nodes)
	return s.identity.Node, nil
}
