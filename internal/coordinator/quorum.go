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

// voterTimeout is how long a quorum read waits for a voter once the coordinator has replied.
// The coordinator may still reach voters that this node does not.
const voterTimeout = 100 * time.Millisecond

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
	if status.Leadership.Leader != 0 && slices.Contains(status.Voters, s.identity.Node) && 2*len(voters) < len(catalog.Groups[0].Replicas) {
		voters = nil // This node and the coordinator are a majority.
	}
	replies := make(chan quorumReply, len(voters))
	for _, voter := range voters {
		go func() { replies <- s.callQuorumMember(ctx, s.resolveAddress(voter), false) }()
	}
	claim := s.callQuorumMember(ctx, link.address, true)
	if claim.err != nil {
		return Published{}, claim.err
	}
	views[claim.node] = claim.leadership
	for pendingCount := len(voters); !claim.leadership.IsConfirmed(claim.voters, views); pendingCount-- {
		if pendingCount == 0 {
			return Published{}, errNotConfirmed
		}
		select {
		case reply := <-replies:
			views[reply.node] = reply.leadership
			if reply.err == nil && reply.leadership != claim.leadership {
				return Published{}, errNotConfirmed
			}
		case <-time.After(voterTimeout):
			return Published{}, errNotConfirmed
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
