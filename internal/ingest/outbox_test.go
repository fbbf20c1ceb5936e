package ingest

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/wire"
)

// echoPeer answers each message with itself after 30 ms.
type echoPeer struct {
	start time.Time
	mutex sync.Mutex
	calls map[time.Duration]string // the concatenated messages, by the time of the call
}

func newEchoOutbox() (*outbox, *echoPeer) {
	peer := &echoPeer{start: time.Now(), calls: map[time.Duration]string{}}
	return &outbox{call: peer.handleCall}, peer
}

func (p *echoPeer) handleCall(ctx context.Context, request []byte) (*wire.Decoder, error) {
	p.mutex.Lock()
	for decoder := wire.NewDecoder(request[1:]); len(decoder.Rest()) > 0 && ctx.Err() == nil; {
		p.calls[time.Since(p.start)] += decoder.Text()
	}
	p.mutex.Unlock()
	time.Sleep(30 * time.Millisecond)
	return wire.NewDecoder(append([]byte(nil), request[1:]...)), ctx.Err()
}

func TestMessagesShareACallOnlyWhileAnotherIsUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const millisecond = time.Millisecond
		box, peer := newEchoOutbox()
		var senders sync.WaitGroup
		for message, sent := range map[string]struct{ delay, timeout time.Duration }{
			"a": {0, 100}, "b": {1, 100}, "c": {2, 10}, "d": {3, 100}, // c leaves a call that others wait for
			"e": {9, 1}, "f": {11, 100}, // e cancels a call before it starts
			"g": {100, 100},
		} {
			senders.Go(func() {
				time.Sleep(sent.delay * millisecond)
				ctx, cancel := context.WithTimeout(t.Context(), sent.timeout*millisecond)
				defer cancel()
				response, err := box.exchangeMessage(ctx, []byte(message), true)
				if sent.timeout < 30 {
					assert.ErrorIs(t, err, context.DeadlineExceeded)
					return
				}
				assert.NoError(t, err)
				assert.Equal(t, message, string(response))
			})
		}
		senders.Wait()
		require.Equal(t, map[time.Duration]string{0: "a", minCallInterval: "bcd", 10*millisecond + minCallInterval: "f", 100 * millisecond: "g"}, peer.calls)
		require.Zero(t, box.inFlightCount)
	})
}

func TestIncompleteMessagesOfASharedCallGetTickets(t *testing.T) {
	cluster := startFollowedPartition(t, newSeries(0, 1, "__name__", "a"))
	leader, follower := cluster.nodes[0], cluster.nodes[1]
	stalled := []*share{follower.resolveSeries(t, leader, newSeries(1, 2, "__name__", "a"))}
	request := acquireRequestEncoder()
	for _, shares := range [][]*share{stalled, nil} {
		var message wire.Encoder
		encodeMessage(&message, messageHeader{}, shares)
		request.Blob(message.Bytes)
	}
	leader.dropsCommands.Store(true)
	response, err := follower.service.callPeer(t.Context(), leader.id, writeMethod, request.Bytes)
	require.NoError(t, err)
	first := wire.NewDecoder(response.Blob())
	require.Equal(t, []byte{0}, response.Blob(), "the complete message has no ticket")
	header := messageHeader{isSecond: true, ticket: first.Uvarint()}
	stalled[0].reply = decodeReply(first, 1)
	require.Equal(t, replyInFlight, stalled[0].reply.kind)

	(*leader.lastDroppedCallback.Load())(nil, nil)
	_, err = follower.service.exchangeShares(t.Context(), leader.id, header, nil, stalled)
	require.NoError(t, err)
	require.Equal(t, replyApplied, stalled[0].reply.kind)
}
