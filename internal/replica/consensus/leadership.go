package consensus

import "panedb/internal/topology"

// Leadership is a replica's view of who leads its group. The zero value means
// that the replica knows no leader.
//
// It lets any node do the quorum check of a ReadIndex itself, in one round trip:
// it asks the leader and the other voters at the same time. If a majority of the
// voters report the leader's own Leadership, no entry of a later term was
// committed before the node asked, because every such commit has raised the term
// of one of them. No clock is involved.
type Leadership struct {
	Leader                  topology.NodeID
	Term, MembershipVersion uint64
}

// GetLeadership returns the view of the replica. One that is recovering has none,
// because it may have forgotten a later term (invariant I1).
func (s Status) GetLeadership() Leadership {
	if !s.HasReplica || s.Recovering || s.Leader == 0 {
		return Leadership{}
	}
	return Leadership{Leader: s.Leader, Term: s.Term, MembershipVersion: s.Membership.Version}
}

// IsConfirmed reports whether the leader and a majority of voters, which are those
// of l.MembershipVersion, have l in views. Every view must have been taken after
// the start of the read that it confirms.
func (l Leadership) IsConfirmed(voters []topology.NodeID, views map[topology.NodeID]Leadership) bool {
	confirmedCount := 0
	for _, voter := range voters {
		if views[voter] == l {
			confirmedCount++
		}
	}
	return l.Leader != 0 && views[l.Leader] == l && 2*confirmedCount > len(voters)
}
