package ingest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/wire"
)

// sendMessage sets the replies of shares and of the earlier shares of the session, and returns the ticket.
func (n *testNode) sendMessage(t *testing.T, leader *testNode, header messageHeader, shares, earlier []*share) uint64 {
	var request wire.Encoder
	encodeRequest(&request, header, shares)
	response, err := n.service.callWrite(t.Context(), leader.id, request.Bytes)
	require.NoError(t, err)
	ticket, err := n.service.decodeResponse(leader.id, response, slices.Concat(shares, earlier))
	require.NoError(t, err)
	return ticket
}

// Releases before topology.ClusterVersion4 send several messages in one call.
func TestIncompleteMessagesOfASharedCallGetTickets(t *testing.T) {
	cluster := startFollowedPartition(t, newSeries(0, 1, "__name__", "a"))
	leader, follower := cluster.nodes[0], cluster.nodes[1]
	stalled := []*share{follower.resolveSeries(t, leader, newSeries(1, 2, "__name__", "a"))}
	var first, second wire.Encoder
	encodeRequest(&first, messageHeader{}, stalled)
	encodeRequest(&second, messageHeader{}, nil)
	leader.dropsCommands.Store(true)
	response, err := follower.service.callWrite(t.Context(), leader.id, slices.Concat(first.Bytes, second.Bytes[1:]))
	require.NoError(t, err)
	replies := wire.NewDecoder(response.Blob())
	require.Equal(t, []byte{0}, response.Blob(), "the complete message has no ticket")
	header := messageHeader{kind: messageLegacyLast, ticket: replies.Uvarint()}
	require.Equal(t, replyInFlight, decodeReply(replies, 1).kind)

	(*leader.lastDroppedCallback.Load())(nil, nil)
	require.Zero(t, follower.sendMessage(t, leader, header, nil, stalled))
	require.Equal(t, replyApplied, stalled[0].reply.kind)
}

func TestLegacyMessageGetsNoOutcomesOfSingleSamples(t *testing.T) {
	cluster := startFollowedPartition(t, newSeries(0, 1, "__name__", "a"))
	leader, follower := cluster.nodes[0], cluster.nodes[1]
	for kind, expectedCount := range map[messageKind]int{messageLegacyFirst: 0, messageStep: 1} {
		conflicting := follower.resolveSeries(t, leader, newSeries(0, 2, "__name__", "a"))
		follower.sendMessage(t, leader, messageHeader{kind: kind}, []*share{conflicting}, nil)
		require.Equal(t, 1, conflicting.reply.result.Conflict.Total)
		require.Len(t, conflicting.reply.result.Outcomes, expectedCount)
	}
}

func TestPollOfAStalledShareIsAnsweredOnlyWithItsOutcome(t *testing.T) {
	cluster := startFollowedPartition(t, newSeries(0, 1, "__name__", "a"))
	leader, follower := cluster.nodes[0], cluster.nodes[1]
	stalled := []*share{follower.resolveSeries(t, leader, newSeries(1, 2, "__name__", "a"))}
	leader.dropsCommands.Store(true)
	ticket := follower.sendMessage(t, leader, messageHeader{kind: messageStep}, stalled, nil)
	require.Equal(t, replyInFlight, stalled[0].reply.kind)

	time.AfterFunc(4*stepTimeout, func() { (*leader.lastDroppedCallback.Load())(nil, nil) })
	require.Zero(t, follower.sendMessage(t, leader, messageHeader{kind: messageStep, ticket: ticket}, nil, stalled))
	require.Equal(t, replyApplied, stalled[0].reply.kind)
}
