package rpc_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
)

var errExample = errid.Define("example", errid.Limit)

func echoRequest(_ context.Context, request []byte) ([]byte, error) { return bytes.Clone(request), nil }

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	caller, callee := rpctest.NewTransport(t), rpctest.NewTransport(t)
	callee.Handle("test.echo", echoRequest)
	var group errgroup.Group
	replies := make([][]byte, 200)
	for i := range replies {
		group.Go(func() (err error) {
			replies[i], err = caller.Call(t.Context(), callee.Address(), "test.echo", bytes.Repeat([]byte{byte(i)}, i*i))
			return err
		})
	}
	require.NoError(t, group.Wait())
	for i, reply := range replies {
		require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(i)}, i*i), reply), "call %d", i)
	}
	expected := `# HELP panedb_peer_reply_bytes_total Size of the replies to peers.
# TYPE panedb_peer_reply_bytes_total counter
panedb_peer_reply_bytes_total{method="test.echo"} 2646700
`
	require.NoError(t, testutil.CollectAndCompare(prometheus.CollectorFunc(callee.CollectMetrics), strings.NewReader(expected), "panedb_peer_reply_bytes_total"))
}

func TestLargeReplyIsReservedBeforeItIsAllocated(t *testing.T) {
	const replyBytes = 8 << 20
	caller, callee := rpctest.NewTransport(t), rpctest.NewTransport(t)
	callee.Handle("test.large", func(context.Context, []byte) ([]byte, error) { return bytes.Repeat([]byte{7}, replyBytes), nil })
	account := budget.New(3*replyBytes).NewAccount("replies", budget.ClassRead)
	first, second := account.NewReservation(), account.NewReservation()
	call := func(memory *budget.Reservation) error {
		reply, err := caller.CallWithin(t.Context(), callee.Address(), "test.large", nil, memory)
		require.Equal(t, err == nil, bytes.Count(reply, []byte{7}) == replyBytes)
		return err
	}
	require.NoError(t, call(first))
	require.EqualValues(t, replyBytes, first.GetBytes())
	for range 10 {
		require.ErrorIs(t, call(second), budget.ErrExhausted)
		require.NoError(t, call(nil), "a call without a reservation, on the same connection")
	}
	require.Zero(t, second.GetBytes())
	first.Close()
	require.NoError(t, call(second))
}

func TestMethodsOfAllTenantsShareTheirLane(t *testing.T) {
	var dialCount atomic.Int64
	caller, err := rpc.Listen(rpc.Config{Address: "127.0.0.1:0", ClusterKey: rpctest.ClusterKey, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}})
	require.NoError(t, err)
	defer caller.Close()
	callee := rpctest.NewTransport(t)
	for _, method := range []string{"rules.status", "tenant/a/rules.status", "tenant/b.c/rules.status"} {
		callee.Handle(method, echoRequest)
		_, err := caller.Call(t.Context(), callee.Address(), method, nil)
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, dialCount.Load())
}

func TestErrorKeepsIDAndText(t *testing.T) {
	caller, callee := rpctest.NewTransport(t), rpctest.NewTransport(t)
	callee.Handle("test.fail", func(context.Context, []byte) ([]byte, error) { return nil, errExample.Errorf("size %d", 7) })
	for _, transport := range []*rpc.Transport{caller, callee} {
		_, err := transport.Call(t.Context(), callee.Address(), "test.fail", nil)
		require.ErrorIs(t, err, errExample)
		require.EqualError(t, err, "size 7 (example)")
	}
}

func TestCancellationReachesHandler(t *testing.T) {
	caller, callee := rpctest.NewTransport(t), rpctest.NewTransport(t)
	callContext, cancel := context.WithCancel(t.Context())
	handlerError := make(chan error)
	callee.Handle("test.wait", func(ctx context.Context, _ []byte) ([]byte, error) {
		cancel()
		<-ctx.Done()
		handlerError <- ctx.Err()
		return nil, ctx.Err()
	})
	_, err := caller.Call(callContext, callee.Address(), "test.wait", nil)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, <-handlerError, context.Canceled)
}

func TestMessagesArriveInOrder(t *testing.T) {
	sender, receiver := rpctest.NewTransport(t), rpctest.NewTransport(t)
	received := make(chan byte, 256)
	receiver.HandleMessage("test.message", func(payload []byte) { received <- payload[0] })
	for i := range cap(received) {
		require.True(t, sender.Send(receiver.Address(), "test.message", []byte{byte(i)}))
	}
	for i := range cap(received) {
		require.Equal(t, byte(i), <-received)
	}
}

func TestWrongClusterKeyIsRefused(t *testing.T) {
	member := rpctest.NewTransport(t)
	outsider, err := rpc.Listen(rpc.Config{Address: "127.0.0.1:0", ClusterKey: "the key of another cluster"})
	require.NoError(t, err)
	defer outsider.Close()
	for _, pair := range [][2]*rpc.Transport{{member, outsider}, {outsider, member}} {
		pair[1].Handle("test.echo", echoRequest)
		_, err = pair[0].Call(t.Context(), pair[1].Address(), "test.echo", nil)
		require.ErrorIs(t, err, rpc.ErrUnreachable)
		require.ErrorContains(t, err, "different cluster key")
	}
}

func TestOtherArchitectureIsRefused(t *testing.T) {
	member := rpctest.NewTransport(t)
	outsider, err := rpc.Listen(rpc.Config{Address: "127.0.0.1:0", ClusterKey: rpctest.ClusterKey, Architecture: "vax"})
	require.NoError(t, err)
	defer outsider.Close()
	for _, pair := range [][2]*rpc.Transport{{member, outsider}, {outsider, member}} {
		pair[1].Handle("test.echo", echoRequest)
		_, err = pair[0].Call(t.Context(), pair[1].Address(), "test.echo", nil)
		require.ErrorIs(t, err, rpc.ErrOtherArchitecture)
		require.ErrorContains(t, err, "has vax")
	}
}

func TestCallFailsWhenPeerCloses(t *testing.T) {
	caller, callee := rpctest.NewTransport(t), rpctest.NewTransport(t)
	callee.Handle("test.wait", func(ctx context.Context, _ []byte) ([]byte, error) {
		go callee.Close()
		<-ctx.Done()
		return nil, ctx.Err()
	})
	_, err := caller.Call(t.Context(), callee.Address(), "test.wait", nil)
	require.ErrorIs(t, err, rpc.ErrUnreachable)
}

func BenchmarkCall(b *testing.B) {
	caller, callee := rpctest.NewTransport(b), rpctest.NewTransport(b)
	callee.Handle("test.echo", echoRequest)
	for _, size := range []int{1 << 10, 128 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			request := make([]byte, size)
			b.ReportAllocs()
			for b.Loop() {
				_, err := caller.Call(b.Context(), callee.Address(), "test.echo", request)
				require.NoError(b, err)
			}
		})
	}
}
