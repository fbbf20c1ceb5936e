package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A wiped node can rejoin and catch up before its old ID counts as inactive. If the old ID were
// still a voter at the promotion, a restart of the new node would leave 2 of 4 voters.
func TestReplacementOfAWipedVoterMayRestartAfterItsPromotion(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulator(simulatorOptions{seed: seed, weakenRecovery: func(*Group) {}})
		for range 3 {
			s.founders = append(s.founders, s.addNode().id)
		}
		s.desired = s.founders
		s.runClients()
		s.runFor(10 * time.Second)

		wiped := s.nodes[slices.IndexFunc(s.nodes, func(n *simulatedNode) bool { return !n.process.group.isLeader() })]
		wiped.process, wiped.isLost = nil, true
		replacement := s.addNode()
		s.desired = s.pickNodeIDs(3)
		for !slices.Contains(ListNodes(s.membership.Voters), replacement.id) {
			require.Less(t, s.now, time.Minute, "seed %d", seed)
			s.runFor(time.Millisecond)
		}
		s.cutPower(replacement)
		minIndex := uint64(len(s.applied))
		s.runFor(20 * time.Second)
		require.Empty(t, s.findDivergence(minIndex), "seed %d", seed)
	}
}
