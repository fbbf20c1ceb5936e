package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"panedb/internal/replica/consensus"
	"panedb/internal/topology"
)

func TestAppendQueuesOfAPeer(t *testing.T) {
	p := &peer{appendQueues: map[GroupID][]consensus.Message{}}
	payload := make([]byte, windowBytes/2)
	push := func(id GroupID, term, index uint64) {
		p.pushAppend(id, &consensus.Message{Raft: &pb.Message{Term: &term, Index: &index, Entries: []*pb.Entry{{Data: payload}}}})
	}
	popAll := func() (sent [][2]uint64) {
		for message, found := p.popAppend(); found; message, found = p.popAppend() {
			sent = append(sent, [2]uint64{uint64(message.group), message.Raft.GetIndex()})
		}
		return sent
	}
	push(1, 1, 10)
	push(1, 1, 11)
	push(1, 1, 12)
	push(1, 1, 11) // a resend supersedes the two before it
	push(2, 1, 20)
	push(2, 2, 21) // so does a new term
	require.Equal(t, [][2]uint64{{1, 10}, {2, 21}}, popAll(), "the groups take turns until the window is full")

	p.acknowledge(p.sentOffset + 1)
	require.Empty(t, popAll(), "an echo from before the start opens nothing")
	p.acknowledge(p.sentOffset)
	require.Equal(t, [][2]uint64{{1, 11}}, popAll())

	push(1, 1, 12)
	push(1, 1, 13)
	require.Len(t, popAll(), 1)
	for range appendTimeoutTicks {
		p.tick()
	}
	require.True(t, p.hasQueuedAppends())
	require.True(t, p.tick())
	require.False(t, p.hasQueuedAppends())
}

// The frames that fill the window are lost while the peer is down.
func TestWindowReopensAfterLostFrames(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.createGroup(testGroup, 1, 2, 3)
	follower := c.waitForLeader(testGroup)%3 + 1
	c.stop(follower)
	commands := makeCommands("a", 12, 1<<20)
	c.propose(testGroup, commands...)
	c.start(follower)
	c.requireCommands(testGroup, commands, follower)
}

func TestNetworkIsSlowIfMostPeersAcknowledgeLate(t *testing.T) {
	for name, test := range map[string]struct {
		delayedCount, silentCount int
		expected                  bool
	}{
		"healthy":            {},
		"one delayed peer":   {delayedCount: 1},
		"two of four":        {delayedCount: 2},
		"three of four":      {delayedCount: 3, expected: true},
		"three stopped":      {delayedCount: 3, silentCount: 3},
		"both running peers": {delayedCount: 4, silentCount: 2, expected: true},
	} {
		n := network{peers: map[topology.NodeID]*peer{}}
		for range 2 * consensus.DegradedDelay {
			for i := range 4 {
				p := n.getPeer(topology.NodeID(i + 1))
				p.sentOffset += 100
				p.tickDelay()
				if i >= test.silentCount {
					p.silentTicks = 0
				}
				if i >= test.delayedCount {
					p.acknowledge(p.sentOffset)
				}
			}
		}
		require.Equal(t, test.expected, n.measureDelay() >= consensus.DegradedDelay, name)
	}
}
