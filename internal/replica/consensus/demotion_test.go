package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runUntil runs until findDifference returns "", which must need no operator.
func (s *simulator) runUntil(findDifference func() string) {
	for deadline := s.now + convergenceDuration; findDifference() != ""; s.runFor(50 * time.Millisecond) {
		if s.now > deadline {
			panic("convergence: " + findDifference())
		}
	}
}

// runUntilAdvanced runs until the nodes are the only voters and have each applied a new entry.
func (s *simulator) runUntilAdvanced(nodes []*simulatedNode) {
	minIndex := uint64(len(s.applied))
	s.runUntil(func() string {
		for _, n := range nodes {
			if n.process == nil || n.process.machine.index <= minIndex || len(n.process.group.membership().Voters) != len(nodes) {
				return fmt.Sprintf("node %d has not advanced; the membership is %+v", n.id, s.membership)
			}
		}
		return ""
	})
}

// foundGroup starts voterCount nodes and their clients, and runs until all apply entries.
func (s *simulator) foundGroup(voterCount int) {
	for range voterCount {
		s.founders = append(s.founders, s.addNode().id)
	}
	s.desired = s.founders
	s.runClients()
	s.runUntilAdvanced(s.nodes)
}

// runDeadVoterHistory keeps one of three voters down while the others restart, together or
// alone, and one at a time with a disk from before or after the death.
func (s *simulator) runDeadVoterHistory() {
	s.lossRate = []float64{0, 0.01, 0.1}[s.random.IntN(3)]
	s.foundGroup(3)
	for _, n := range s.nodes {
		n.backup = n.disk.clone()
		s.runFor(time.Duration(s.random.Int64N(int64(time.Second))))
	}
	dead := s.pickNode()
	dead.process = nil
	survivors := slices.DeleteFunc(s.listNodes(), func(n *simulatedNode) bool { return n == dead })
	s.runUntilAdvanced(survivors)
	for range 6 {
		s.runUntilAdvanced(survivors)
		index := s.random.IntN(2)
		n := survivors[index]
		s.cutPower(n)
		if s.random.IntN(3) == 0 {
			s.cutPower(survivors[1-index])
		}
		if s.random.IntN(3) == 0 {
			n.backup = n.disk.clone()
		} else {
			s.counts["disk rollbacks"]++
			n.disk = n.backup.clone()
		}
	}
	s.start(dead)
	s.runUntilAdvanced(s.nodes)
}

func TestSimulationWithADeadVoter(t *testing.T) {
	failures, totals := simulateSeeds((*simulator).runDeadVoterHistory, func(*Group) {})
	t.Logf("%d of %d histories failed; totals: %v", len(failures), *seedCount, totals)
	require.Empty(t, failures)
}

func TestSimulationWithADeadVoterFailsWithoutDemotion(t *testing.T) {
	failures, _ := simulateSeeds((*simulator).runDeadVoterHistory, func(g *Group) { clear(g.followers) })
	require.Len(t, failures, int(*seedCount))
}

// If the returned replica stood in, the entries that it helped to commit would be lost when the two
// voters resume, one with an old disk. The simulator's check of applied entries would then fail.
func TestDemotedReplicaDoesNotStandInForAVoter(t *testing.T) {
	failures, _ := simulateSeeds(func(s *simulator) {
		s.foundGroup(3)
		demoted, absent, restored := s.nodes[0], s.nodes[1], s.nodes[2]
		demoted.process = nil
		s.runUntilAdvanced(s.nodes[1:])
		absent.process, restored.backup = nil, restored.disk.clone()
		s.start(demoted)
		s.runFor(time.Second)
		appliedCount := len(s.applied)
		if s.runFor(30 * time.Second); len(s.applied) != appliedCount {
			panic("one voter and a demoted replica have committed entries")
		}
		demoted.process = nil
		s.cutPower(restored)
		restored.disk = restored.backup.clone()
		s.start(absent)
		s.runUntilAdvanced(s.nodes[1:])
	}, func(*Group) {})
	require.Empty(t, failures)
}
