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

// checkCopies requires that minCopyCount disks hold an entry when it is first applied.
func (s *simulator) checkCopies(position Position) {
	if s.minCopyCount == 0 {
		return
	}
	copyCount := 0
	for _, n := range s.nodes {
		isStored := n.disk.checkpoint.Position.Index >= position.Index
		for _, record := range n.disk.segments {
			isStored = isStored || slices.ContainsFunc(record.Entries, func(entry Entry) bool { return entry.Position == position })
		}
		if isStored {
			copyCount++
		}
	}
	if copyCount < s.minCopyCount {
		panic(fmt.Sprintf("safety: entry %d is applied with %d copies, expected %d", position.Index, copyCount, s.minCopyCount))
	}
}

// stopMinority founds a group of 4 to 7 replicas, and stops as many as it tolerates, one at a time.
func (s *simulator) stopMinority() (running, stopped []*simulatedNode) {
	s.lossRate = []float64{0, 0.01, 0.1}[s.random.IntN(3)]
	s.replicaCount = []int{4, 5, 5, 7}[s.random.IntN(4)]
	s.minCopyCount = s.replicaCount/2 + 1
	for range s.replicaCount {
		s.founders = append(s.founders, s.addNode().id)
	}
	s.desired, running = s.founders, slices.Clone(s.nodes)
	s.runClients()
	s.runUntilAdvanced(running)
	s.random.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
	for len(running) > s.minCopyCount {
		running[0].process = nil
		stopped, running = append(stopped, running[0]), running[1:]
		s.runUntilAdvanced(running)
	}
	return running, stopped
}

// runShrinkingMajorityHistory restarts a member of a bare majority, and then replaces it by a demoted replica.
func (s *simulator) runShrinkingMajorityHistory() {
	running, stopped := s.stopMinority()
	s.cutPower(running[0])
	s.runUntilAdvanced(running)
	running[0].process = nil
	s.runFor(15 * time.Second)
	s.start(running[0])
	s.start(stopped[0])
	s.runUntilAdvanced(append(running, stopped[0]))
}

// runLostMajorityHistory loses a majority of the replicas, but not of the voters.
func (s *simulator) runLostMajorityHistory() {
	running, stopped := s.stopMinority()
	running[0].process = nil
	for _, n := range append(stopped, running[0]) {
		n.isLost = true
	}
	s.runFor(15 * time.Second)
	s.minCopyCount, s.desired = 0, []topology.NodeID{}
	for _, n := range running[1:] {
		s.desired = append(s.desired, n.id)
	}
	s.membership.Voters = running[1].process.group.known.Voters
	s.runOperator()
	s.runUntilAdvanced(running[1:])
}

func TestSimulationCommitsOnAMajorityOfReplicas(t *testing.T) {
	longtest.Skip(t)
	histories := map[string]func(*simulator){
		"shrinking majority": (*simulator).runShrinkingMajorityHistory,
		"lost majority":      (*simulator).runLostMajorityHistory,
		"random faults": func(s *simulator) {
			s.replicaCount = 5
			s.runHistory()
		},
	}
	for name, runHistory := range histories {
		t.Run(name, func(t *testing.T) {
			failures, _ := simulateSeeds(runHistory, func(*Group) {})
			for seed, failure := range failures {
				t.Errorf("-first-seed=%d -seeds=1: %s", seed, failure)
			}
		})
	}
}

func TestSimulationFailsWithoutTheReplicaCount(t *testing.T) {
	failures, _ := simulateSeeds((*simulator).runShrinkingMajorityHistory, func(g *Group) { g.SetReplicaCount(0) })
	require.Len(t, failures, int(*seedCount))
}
