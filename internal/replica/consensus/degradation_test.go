package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/topology"
)

// foundThreeVoters returns the leader of a new group.
func (s *simulator) foundThreeVoters() *simulatedNode {
	for range 3 {
		s.founders = append(s.founders, s.addNode().id)
	}
	s.desired = s.founders
	s.runClients()
	s.runUntilAdvanced(s.nodes)
	return s.findLeader()
}

func (s *simulator) findLeader() *simulatedNode {
	for _, n := range s.nodes {
		if n.process != nil && n.process.group.isLeader() {
			return n
		}
	}
	return nil
}

func TestDegradedLeaderHandsOverOnlyToAHealthyQuorum(t *testing.T) {
	longtest.Skip(t)
	for degradedCount := 1; degradedCount <= 3; degradedCount++ {
		failures, _ := simulateSeeds(func(s *simulator) {
			leader := s.foundThreeVoters()
			for i := range degradedCount {
				s.nodes[(int(leader.id)-1+i)%3].process.group.SetDelay(DegradedDelay)
			}
			electionCount := s.counts["elections"]
			s.runFor(20 * time.Second)
			s.runUntilAdvanced(s.nodes)
			expectedCount := 0
			if degradedCount == 1 {
				expectedCount = 1
			}
			if count := s.counts["elections"] - electionCount; count != expectedCount || (s.findLeader() != leader) != (count == 1) {
				panic(fmt.Sprintf("%d elections with %d degraded nodes, expected %d", count, degradedCount, expectedCount))
			}
		}, func(*Group) {})
		require.Empty(t, failures)
	}
}

func TestStalledLeaderHandsOverToSlowVoters(t *testing.T) {
	failures, _ := simulateSeeds(func(s *simulator) {
		leader := s.foundThreeVoters()
		for _, n := range s.nodes {
			n.process.group.SetDelay(DegradedDelay)
		}
		leader.process.group.SetDelay(delayRatio * DegradedDelay)
		s.runFor(3 * time.Second)
		if successor := s.findLeader(); successor == nil || successor == leader {
			panic(fmt.Sprintf("node %d has not handed over", leader.id))
		}
	}, func(*Group) {})
	require.Empty(t, failures)
}

func TestDegradedLeaderWhoseAppendsAreLostIsReplaced(t *testing.T) {
	failures, _ := simulateSeeds(func(s *simulator) {
		leader := s.foundThreeVoters()
		leader.dropsAppends = true
		s.runFor(2 * time.Second)
		leader.process.group.SetDelay(DegradedDelay)
		appliedCount := len(s.applied)
		s.runFor(5 * time.Second)
		if len(s.applied) == appliedCount || s.findLeader() == leader {
			panic(fmt.Sprintf("node %d still leads, or nothing was applied", leader.id))
		}
	}, func(*Group) {})
	require.Empty(t, failures)
}

func TestSimulationWithDegradedNodes(t *testing.T) {
	longtest.Skip(t)
	failures, _ := simulateSeeds(func(s *simulator) {
		s.replicaCount = []int{3, 5}[s.random.IntN(2)]
		var degradeNode func()
		degradeNode = func() {
			n := s.pickNode()
			delay := []uint64{0, 0, DegradedDelay, FailedDelay}[s.random.IntN(4)]
			n.dropsAppends = delay > 0 && s.random.IntN(2) == 0
			s.scheduleOn(n, 0, func(p *simulatedProcess) { p.group.SetDelay(delay) })
			if s.now < faultDuration {
				s.schedule(time.Second, degradeNode)
				return
			}
			for _, n := range s.nodes {
				n.dropsAppends = false // The nodes may stay degraded.
			}
		}
		s.schedule(time.Second, degradeNode)
		s.runHistory()
	}, func(*Group) {})
	for seed, failure := range failures {
		t.Errorf("-first-seed=%d -seeds=1: %s", seed, failure)
	}
}

// A vote then takes longer than the usual election timeout.
func TestSlowDisksElectALeader(t *testing.T) {
	for slowCount := 1; slowCount <= 2; slowCount++ {
		failures, _ := simulateSeeds(func(s *simulator) {
			leader := s.foundThreeVoters()
			for i := range slowCount {
				n := s.nodes[(int(leader.id)+i)%3]
				n.maxSyncDelay = 6 * time.Second
				n.process.group.SetDelay(30)
			}
			s.runFor(3 * time.Second)
			leader.process = nil
			for deadline := s.now + 45*time.Second; s.findLeader() == nil; s.runFor(100 * time.Millisecond) {
				if s.now > deadline {
					panic(fmt.Sprintf("no leader after 45 s with %d slow disks", slowCount))
				}
			}
		}, func(*Group) {})
		require.Empty(t, failures)
	}
}

// Each start raises the term. The times are simulated.
func TestCrashLoopDoesNotBlockElections(t *testing.T) {
	longtest.Skip(t)
	failures, _ := simulateSeeds(func(s *simulator) {
		s.foundThreeVoters()
		faulty := s.pickNode()
		appliedCount, appliedAt := 0, s.now
		for end := s.now + time.Minute; s.now < end; {
			s.start(faulty)
			s.runFor(time.Duration(s.random.Int64N(int64(600 * time.Millisecond))))
			faulty.process = nil
			s.runFor(100 * time.Millisecond)
			if len(s.applied) > appliedCount {
				appliedCount, appliedAt = len(s.applied), s.now
			} else if s.now-appliedAt > 5*time.Second {
				panic(fmt.Sprintf("nothing was applied from %s to %s", appliedAt, s.now))
			}
		}
	}, func(*Group) {})
	require.Empty(t, failures)
}

// Its followers' Match stays 0, because they acknowledge no append of its term.
func TestDegradedLeaderThatReplicatedNothingIsReplaced(t *testing.T) {
	failures, _ := simulateSeeds(func(s *simulator) {
		previous := s.foundThreeVoters()
		s.runFor(10 * time.Second)
		slow := s.nodes[int(previous.id)%3]
		slow.dropsAppends = true
		for ; s.findLeader() != slow; s.runFor(100 * time.Millisecond) {
			s.scheduleOn(previous, 0, func(p *simulatedProcess) {
				p.group.TransferLeadership(func(id topology.NodeID) bool { return id == slow.id })
			})
		}
		slow.process.group.SetDelay(DegradedDelay)
		s.runFor(time.Second)
		appliedCount := len(s.applied)
		s.runFor(5 * time.Second)
		if len(s.applied) == appliedCount || s.findLeader() == slow {
			panic(fmt.Sprintf("node %d still leads, or nothing was applied", slow.id))
		}
	}, func(*Group) {})
	require.Empty(t, failures)
}

func TestNewLeaderNeverTakesItsDegradedPredecessorForHealthy(t *testing.T) {
	failures, _ := simulateSeeds(func(s *simulator) {
		slow := s.foundThreeVoters()
		slow.process.group.SetDelay(DegradedDelay)
		for end := s.now + 3*time.Second; s.now < end; s.runFor(time.Millisecond) {
			if leader := s.findLeader(); leader != nil && leader != slow && !leader.process.group.IsPeerDegraded(slow.id) {
				panic(fmt.Sprintf("node %d would transfer the leadership back to node %d", leader.id, slow.id))
			}
		}
	}, func(*Group) {})
	require.Empty(t, failures)
}
