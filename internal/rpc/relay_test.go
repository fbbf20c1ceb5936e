package rpc_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
)

// testDirectory has one relay, and counts the requests to relay to an address that it lacks.
type testDirectory struct {
	members      []string
	relay        string
	refusalCount atomic.Int64
}

func (d *testDirectory) IsMember(address string) bool {
	isMember := slices.Contains(d.members, address)
	if !isMember {
		d.refusalCount.Add(1)
	}
	return isMember
}

func (d *testDirectory) ChooseRelay(string) string { return d.relay }

func (*testDirectory) AllowsLossNotices() bool { return true }

// startTriangle returns the relay's directory, which has only the first memberCount of relay, caller and callee.
func startTriangle(t *testing.T, network *rpctest.Network, memberCount int) (caller, callee *rpc.Transport, directory *testDirectory) {
	transports := make([]*rpc.Transport, 3)
	directory = &testDirectory{}
	for index := range transports {
		dial := network.NewDialer(func() string { return transports[index].Address() })
		transport, err := rpc.Listen(rpc.Config{Address: "127.0.0.1:0", ClusterKey: rpctest.ClusterKey, Dial: dial})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, transport.Close()) })
		transport.ConfigureLane("shared", rpc.Lane{IsShared: true})
		transport.Handle("shared.echo", echoRequest)
		transport.Handle("bulk.echo", echoRequest)
		transports[index], directory.members = transport, append(directory.members, transport.Address())
	}
	for _, transport := range transports[1:] {
		transport.SetDirectory(&testDirectory{members: directory.members, relay: transports[0].Address()})
	}
	directory.members = directory.members[:memberCount]
	transports[0].SetDirectory(directory)
	return transports[1], transports[2], directory
}

func assertEchoes(t assert.TestingT, first, second *rpc.Transport) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	for _, pair := range [][2]*rpc.Transport{{first, second}, {second, first}} {
		for _, method := range []string{"shared.echo", "bulk.echo"} {
			reply, err := pair[0].Call(ctx, pair[1].Address(), method, []byte("request"))
			assert.NoError(t, err)
			assert.Equal(t, "request", string(reply))
		}
	}
}

func TestCutLinkIsRelayedUntilItHeals(t *testing.T) {
	longtest.Skip(t)
	for name, cut := range map[string]struct{ dropsRequests, dropsReplies bool }{"requests": {true, false}, "replies": {false, true}, "both": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var network rpctest.Network
			caller, callee, _ := startTriangle(t, &network, 3)
			assertEchoes(t, caller, callee)
			if cut.dropsRequests {
				network.Cut(caller.Address(), callee.Address())
			}
			if cut.dropsReplies {
				network.Cut(callee.Address(), caller.Address())
			}
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				assertEchoes(t, caller, callee)
				assert.Equal(t, []string{callee.Address()}, caller.ListFaultyPeers())
			}, time.Minute, 50*time.Millisecond)

			network.Heal()
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				assert.Empty(t, slices.Concat(caller.ListFaultyPeers(), callee.ListFaultyPeers()))
				assertEchoes(t, caller, callee)
			}, time.Minute, 50*time.Millisecond)
		})
	}
}

func TestCutLinkHasIdleLinksChecked(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	var isCut atomic.Bool
	transports := startMesh(t, 4, func(from, to int, socket net.Conn) (net.Conn, error) {
		if from == 0 && to < 3 {
			return discardingSocket{socket, &isCut}, nil
		}
		return socket, nil
	})
	caller, busy, idle := transports[0], transports[1], transports[2]
	_, err := caller.Call(t.Context(), idle.Address(), "bulk.echo", nil)
	require.NoError(t, err)
	isCut.Store(true)
	require.Eventually(t, func() bool {
		caller.Send(busy.Address(), "bulk.message", nil)
		return slices.Contains(caller.ListFaultyPeers(), idle.Address())
	}, time.Minute, 50*time.Millisecond)
}

// discardingSocket sends nothing while isCut is set.
type discardingSocket struct {
	net.Conn
	isCut *atomic.Bool
}

func (s discardingSocket) Write(data []byte) (int, error) {
	if s.isCut.Load() {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func TestRelayDialsOnlyMembers(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	var network rpctest.Network
	caller, callee, directory := startTriangle(t, &network, 2)
	var receivedCount atomic.Int64
	callee.HandleMessage("bulk.message", func([]byte) { receivedCount.Add(1) })
	network.Cut(caller.Address(), callee.Address())
	require.Eventually(t, func() bool {
		caller.Send(callee.Address(), "bulk.message", nil)
		return directory.refusalCount.Load() >= 2
	}, time.Minute, 50*time.Millisecond)
	require.Zero(t, receivedCount.Load())
}
