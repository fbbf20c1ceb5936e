package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/topology"
)

func TestSimulationWithSwaps(t *testing.T) {
	longtest.Skip(t)
	for _, replicaCount := range []int{3, 5} {
		failures, totals := simulateSeeds(func(s *simulator) {
			s.keepsSources, s.replicaCount = true, replicaCount
			s.runHistory()
		}, func(*Group) {})
		t.Logf("%d of %d histories failed; totals: %v", len(failures), *seedCount, totals)
		for seed, failure := range failures {
			t.Errorf("%d replicas, -first-seed=%d -seeds=1: %s", replicaCount, seed, failure)
		}
		require.NotZero(t, totals["swaps"])
	}
}

// runZoneFailureHistory moves a replica within its zone, and stops one zone during a random change of the move.
func (s *simulator) runZoneFailureHistory() {
	s.keepsSources = true
	s.founders = []topology.NodeID{s.addNode().id, s.addNode().id, s.addNode().id}
	s.desired = s.founders
	s.runClients()
	s.runUntilAdvanced(s.nodes)

	destination, sourceIndex := s.addNode(), s.random.IntN(3)
	zones := [][]*simulatedNode{{s.nodes[sourceIndex], destination}, {s.nodes[(sourceIndex+1)%3]}, {s.nodes[(sourceIndex+2)%3]}}
	s.desired = []topology.NodeID{destination.id, zones[1][0].id, zones[2][0].id}
	for version := 2 + s.random.Uint64N(3); s.membership.Version < version; s.runFor(time.Millisecond) {
		if s.now > faultDuration {
			panic(fmt.Sprintf("the move has stopped at %+v", s.membership))
		}
	}
	s.runFor(time.Duration(s.random.Int64N(int64(20 * time.Millisecond))))
	for _, n := range zones[max(s.random.IntN(5)-2, 0)] {
		n.process = nil
	}
	s.runFor(time.Second)
	minCount := len(s.applied) + 10
	s.runUntil(func() string {
		if len(s.applied) < minCount {
			return fmt.Sprintf("the group has stopped at %+v", s.membership)
		}
		return ""
	})
}

func TestZoneFailureDuringAMoveStopsNoGroup(t *testing.T) {
	failures, totals := simulateSeeds((*simulator).runZoneFailureHistory, func(*Group) {})
	require.Empty(t, failures)
	require.NotZero(t, totals["swaps"])
}
