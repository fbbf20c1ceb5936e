package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/topology"
)

// listSources returns the members that are not lost, if keepsSources is set.
func (s *simulator) listSources() []topology.NodeID {
	if !s.keepsSources {
		return nil
	}
	members := ListNodes(s.membership.Members())
	if s.membership.Version == 0 {
		members = slices.Clone(s.founders)
	}
	return slices.DeleteFunc(members, func(id topology.NodeID) bool { return s.nodes[id-1].isLost })
}

// runGrowthHistory grows a group from one voter, which then restarts several times with a disk
// from before the growth. The host confirms a sole voter only while the group has not grown.
func (s *simulator) runGrowthHistory() {
	s.lossRate = []float64{0, 0.01, 0.1}[s.random.IntN(3)]
	first := s.addNode()
	s.founders, s.desired = []topology.NodeID{first.id}, []topology.NodeID{first.id}
	s.runClients()
	for len(s.leaders) == 0 {
		s.scheduleOn(first, 0, func(p *simulatedProcess) { p.group.ConfirmSoleVoter() })
		s.runFor(time.Second)
	}
	s.runUntilAdvanced(s.nodes)
	s.runFor(time.Duration(s.random.Int64N(int64(5 * time.Second))))
	first.backup = first.disk.clone()
	for range 2 + s.random.IntN(3) {
		s.desired = append(s.desired, s.addNode().id)
	}
	for range 3 {
		s.runUntilAdvanced(s.nodes)
		s.cutPower(first)
		first.disk = first.backup.clone()
		s.partitionNetwork(first)
		s.runFor(time.Duration(s.random.Int64N(int64(10 * time.Second))))
		clear(s.blockedLinks)
	}
	s.runUntilAdvanced(s.nodes)
}

func TestSimulationWithADiskFromBeforeTheGrowth(t *testing.T) {
	failures, _ := simulateSeeds(func(s *simulator) { s.requiresConfirmation = true; s.runGrowthHistory() }, func(*Group) {})
	require.Empty(t, failures)
}

func TestSimulationWithADiskFromBeforeTheGrowthFailsWithoutConfirmation(t *testing.T) {
	failures, _ := simulateSeeds((*simulator).runGrowthHistory, func(*Group) {})
	require.NotEmpty(t, failures)
}

func TestSimulationWithKeptSources(t *testing.T) {
	longtest.Skip(t)
	failures, _ := simulateSeeds(func(s *simulator) { s.keepsSources = true; s.runHistory() }, func(*Group) {})
	require.Empty(t, failures)
}

func TestRestartedSourceVotesUntilItsReplacementDoes(t *testing.T) {
	failures, _ := simulateSeeds(func(s *simulator) {
		s.keepsSources = true
		s.founders = []topology.NodeID{s.addNode().id, s.addNode().id, s.addNode().id}
		s.desired = s.founders
		s.runClients()
		founders := slices.Clone(s.nodes)
		s.runUntilAdvanced(founders)

		source, destination := s.nodes[0], s.addNode()
		source.process, destination.process = nil, nil
		s.desired = []topology.NodeID{2, 3, destination.id}
		s.runFor(time.Duration(s.random.Int64N(int64(15 * time.Second))))
		if !slices.Contains(s.listSources(), source.id) {
			panic(fmt.Sprintf("the source was removed from %+v", s.membership))
		}
		s.start(source)
		s.runUntilAdvanced(founders)
		s.start(destination)
		minIndex := uint64(len(s.applied))
		s.runUntil(func() string { return s.findDivergence(minIndex) })
	}, func(*Group) {})
	require.Empty(t, failures)
}

func TestLearnerDoesNotHideDamageToTheOnlyVoter(t *testing.T) {
	failures, _ := simulateSeeds(func(s *simulator) {
		voter := s.addNode()
		s.founders = []topology.NodeID{voter.id}
		s.desired = s.founders
		s.runClients()
		s.runUntilAdvanced(s.nodes)
		s.runFor(10 * time.Second)
		voter.dropsAppends = true
		learner := s.addNode()
		s.desired = []topology.NodeID{voter.id, learner.id}
		s.runFor(5 * time.Second)
		group := voter.process.group
		if len(group.known.Learners) != 1 {
			panic(fmt.Sprintf("no learner in %+v", group.known))
		}
		learnerID := group.known.Learners[0]

		s.requiresConfirmation = true // It keeps the replica silent until the damage is marked.
		s.start(voter)
		group = voter.process.group
		group.state.MarkDamaged()
		group.ConfirmSoleVoter()
		s.runFor(5 * time.Second)
		if status := group.GetStatus(); !status.IsDamaged {
			panic(fmt.Sprintf("the damage is not reported: %+v", status))
		}
		voter.dropsAppends = false
		group.ForceRecover(nil, s.desired)
		minIndex := uint64(len(s.applied))
		s.runUntil(func() string { return s.findDivergence(minIndex) })
		if group.known.hasMember(learnerID) {
			panic(fmt.Sprintf("replica %x, which may have applied lost entries, is still a member", learnerID))
		}
	}, func(*Group) {})
	require.Empty(t, failures)
}
