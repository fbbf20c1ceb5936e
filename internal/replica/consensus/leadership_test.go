package consensus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// startLeadershipRead asks every node for its Leadership, on behalf of reader. It
// checks that no confirmed leader is older than an entry that was applied before.
// Requests and replies are lost and delayed like other messages.
func (s *simulator) startLeadershipRead(reader *simulatedNode) {
	appliedTerm := s.appliedTerm
	views, votersByLeader := map[topology.NodeID]Leadership{}, map[Leadership][]topology.NodeID{}
	receive := func(node topology.NodeID, status Status) {
		views[node] = status.GetLeadership()
		if status.IsLeader {
			votersByLeader[views[node]] = ListNodes(status.Membership.Voters)
		}
		for leadership, voters := range votersByLeader {
			if !leadership.IsConfirmed(voters, views) {
				continue
			}
			if leadership.Term < appliedTerm {
				panic(fmt.Sprintf("safety: node %d confirms %+v, after an entry of term %d was applied", reader.id, leadership, appliedTerm))
			}
			s.counts["confirmed leaderships"]++
			delete(votersByLeader, leadership)
		}
	}
	for _, n := range s.listNodes() {
		if !s.isDelivered(reader.id, n.id) {
			continue
		}
		s.schedule(s.drawDelay(), func() {
			s.scheduleOn(n, 0, func(p *simulatedProcess) {
				if status := p.publishedStatus; s.isDelivered(n.id, reader.id) {
					s.schedule(s.drawDelay(), func() { receive(n.id, status) })
				}
			})
		})
	}
}

func TestLeadershipNeedsTheLeaderAndAMajority(t *testing.T) {
	current := Leadership{Leader: 1, Term: 5, MembershipVersion: 2}
	type views = map[topology.NodeID]Leadership
	for name, testCase := range map[string]struct {
		views    views
		expected bool
	}{
		"leader and one voter": {views{1: current, 3: current}, true},
		"leader alone":         {views{1: current}, false},
		"voters alone":         {views{2: current, 3: current}, false},
		"not a voter":          {views{1: current, 4: current}, false},
		"no known leader":      {views{1: current, 2: {}}, false},
		"another term":         {views{1: current, 2: {Leader: 1, Term: 6, MembershipVersion: 2}}, false},
		"another membership":   {views{1: current, 2: {Leader: 1, Term: 5, MembershipVersion: 3}}, false},
	} {
		require.Equal(t, testCase.expected, current.IsConfirmed([]topology.NodeID{1, 2, 3}, testCase.views), name)
	}
	require.False(t, Leadership{}.IsConfirmed([]topology.NodeID{1, 2, 3}, nil))
}
