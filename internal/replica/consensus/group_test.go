package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestResponseToAnEarlierTermCausesNoSnapshot(t *testing.T) {
	s := newSimulator(simulatorOptions{seed: 1, weakenRecovery: func(*Group) {}})
	leader := s.foundThreeVoters()
	follower, group := s.nodes[int(leader.id)%3], leader.process.group
	follower.process = nil
	// A new term leaves the leader without knowledge of the follower's log.
	group.handleRestarted(ReplicaID(follower.id), group.state.term+1)
	s.executeEffects(leader)
	s.runFor(200 * time.Millisecond)
	require.True(t, group.isLeader())

	from, to := ReplicaID(follower.id), group.id()
	response := &pb.Message{Type: pb.MsgAppResp.Enum(), From: new(uint64(from)), To: new(uint64(to)), Term: new(group.state.term)}
	group.Step(&Message{Kind: KindRaft, From: from, To: to, Raft: response})
	var effects Effects
	group.TakeEffects(&effects)
	require.Empty(t, effects.Snapshots)
}
