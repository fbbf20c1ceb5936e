package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/replica"
	"panedb/internal/replica/consensus"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// A quorum read gets the published epoch in one round trip. The reader asks the
// coordinator for its epoch and, at the same time, enough other voters of the
// metadata group for their consensus.Leadership. If that is confirmed, no later
// coordinator had published before the read began. Every earlier read returned an
// epoch that this coordinator or a previous one had applied, so none was newer (P2).
//
//	request = version bool(asks for the epoch)
//	reply   = version text(cluster ID) uvarint(sender) uvarint(leader) uvarint(term) uvarint(membership version)
//	          and for the epoch: epoch.EncodePublished uvarint(n) n*uvarint(voter)
const quorumReadMethod = "control.quorum-read"

const (
	// A quorum read first asks only the voters that a majority needs. It asks the others
	// if those have not replied voterHedgeDelay after the coordinator.
	voterHedgeDelay = 2 * time.Millisecond
	// voterTimeout is how long it then waits for a voter. The coordinator may still reach voters that this node does not.
	voterTimeout = 100 * time.Millisecond
)

var errNotConfirmed = errors.New("no majority of the metadata group confirmed the coordinator")

// quorumReply is one node's part of a quorum read. Only the coordinator's has voters.
type quorumReply struct {
	node       topology.NodeID
	leadership consensus.Leadership
	published  Published
	voters     []topology.NodeID
	err        error
}

// readEpochFromQuorum fails as soon as one node disagrees with the coordinator,
// since a reply that could outvote it may never come.
func (s *Service) readEpochFromQuorum(ctx context.Context) (Published, error) {
	link, catalog := s.coordinator.Get(), s.getCatalog()
	ctx, cancel := withCancelFrom(ctx, link.ctx)
	defer cancel()
	status, _ := s.host.Status(replica.MetadataGroup)
	views := map[topology.NodeID]consensus.Leadership{s.identity.Node: status.Leadership}
	voters := slices.DeleteFunc(slices.Clone(catalog.Groups[0].Replicas), func(voter topology.NodeID) bool {
		return voter == s.identity.Node || s.resolveAddress(voter) == link.address
	})
	replies, askedCount := make(chan quorumReply, len(voters)), 0
	askVoters := func(count int) {
		for ; askedCount < count; askedCount++ {
			voter := voters[(askedCount+int(s.identity.Node))%len(voters)] // The rotation spreads the readers.
			go func() { replies <- s.callQuorumMember(ctx, s.resolveAddress(voter), false) }()
		}
	}
	askVoters(len(voters) - (len(catalog.Groups[0].Replicas)-1)/2) // A majority can lack the others.
	claim := s.callQuorumMember(ctx, link.address, true)
	if claim.err != nil {
		return Published{}, claim.err
	}
	views[claim.node] = claim.leadership
	for replyCount := 0; !claim.leadership.IsConfirmed(claim.voters, views); {
		if replyCount == askedCount {
			askVoters(len(voters))
		}
		if replyCount == len(voters) {
			return Published{}, errNotConfirmed
		}
		timeout := voterTimeout
		if askedCount < len(voters) {
			timeout = voterHedgeDelay
		}
		select {
		case reply := <-replies:
			views[reply.node], replyCount = reply.leadership, replyCount+1
			if reply.err == nil && reply.leadership != claim.leadership {
				return Published{}, errNotConfirmed
			}
		case <-time.After(timeout):
			if askedCount == len(voters) {
				return Published{}, errNotConfirmed
			}
			askVoters(len(voters))
		}
	}
	return claim.published, nil
}

func (s *Service) callQuorumMember(ctx context.Context, address string, asksForEpoch bool) (reply quorumReply) {
	if address == "" {
		return quorumReply{err: errNotConfirmed}
	}
	request := wire.Encoder{Bytes: []byte{epochCallVersion}}
	request.Bool(asksForEpoch)
	data, err := s.config.Transport.Call(ctx, address, quorumReadMethod, request.Bytes)
	if err != nil {
		return quorumReply{err: err}
	}
	decoder := wire.NewDecoder(data)
	decoder.Version("quorum read reply", epochCallVersion)
	if clusterID := decoder.Text(); clusterID != s.identity.Founding.ClusterID {
		decoder.Failf("the node at %s belongs to cluster %q", address, clusterID)
	}
	reply.node = topology.NodeID(decoder.Uvarint())
	reply.leadership = consensus.Leadership{Leader: topology.NodeID(decoder.Uvarint()), Term: decoder.Uvarint(), MembershipVersion: decoder.Uvarint()}
	if asksForEpoch {
		reply.published = epoch.DecodePublished(decoder)
		for range decoder.Count() {
			reply.voters = append(reply.voters, topology.NodeID(decoder.Uvarint()))
		}
	}
	if err := decoder.Finish(); err != nil {
		return quorumReply{err: err}
	}
	return reply
}

func (s *Service) handleQuorumRead(ctx context.Context, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	decoder.Version("quorum read", epochCallVersion)
	asksForEpoch := decoder.Bool()
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	if !asksForEpoch {
		status, _ := s.host.Status(replica.MetadataGroup)
		return s.encodeLeadership(status.Leadership).Bytes, nil
	}
	term := s.leadership.term.Load()
	if term == nil {
		return nil, s.newNotCoordinatorError()
	}
	published, err := s.waitFreshEpoch(ctx, term, nil)
	if err != nil {
		return nil, err
	}
	// The term began with every earlier command applied. Its status is read after the
	// epoch, so the state machine cannot have been replaced in between.
	status, _ := s.host.Status(replica.MetadataGroup)
	if !status.IsLeader || status.Leadership.Term != term.number {
		return nil, s.newNotCoordinatorError()
	}
	reply := s.encodeLeadership(status.Leadership)
	epoch.EncodePublished(reply, published)
	reply.Count(len(status.Voters))
	for _, voter := range status.Voters {
		reply.Uvarint(uint64(voter))
	}
	return reply.Bytes, nil
}

func (s *Service) encodeLeadership(leadership consensus.Leadership) *wire.Encoder {
	reply := &wire.Encoder{Bytes: append(make([]byte, 0, 96), epochCallVersion)}
	reply.Text(s.identity.Founding.ClusterID)
	for _, number := range []uint64{uint64(s.identity.Node), uint64(leadership.Leader), leadership.Term, leadership.MembershipVersion} {
		reply.Uvarint(number)
	}
	return reply
}
