package rpc_test

import (
	"context"
	"errors"
	"math/rand/v2"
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

// meshDirectory offers every third node as a relay.
type meshDirectory struct {
	self    string
	members []string
}

func (d meshDirectory) IsMember(address string) bool { return slices.Contains(d.members, address) }

func (meshDirectory) AllowsLossNotices() bool { return true }

func (d meshDirectory) ChooseRelay(target string) string {
	others := slices.DeleteFunc(slices.Clone(d.members), func(address string) bool { return address == d.self || address == target })
	return others[rand.IntN(len(others))]
}

// startMesh starts transports whose dialed sockets pass through wrapDialed, with the indexes of both ends.
func startMesh(t *testing.T, count int, wrapDialed func(from, to int, socket net.Conn) (net.Conn, error)) []*rpc.Transport {
	transports, addresses := make([]*rpc.Transport, count), make([]string, count)
	for index := range transports {
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil {
				return nil, err
			}
			return wrapDialed(index, slices.Index(addresses, address), socket)
		}
		transport, err := rpc.Listen(rpc.Config{Address: "127.0.0.1:0", ClusterKey: rpctest.ClusterKey, Dial: dial})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, transport.Close()) })
		transport.ConfigureLane("shared", rpc.Lane{IsShared: true})
		transport.Handle("shared.echo", echoRequest)
		transport.Handle("bulk.echo", echoRequest)
		transports[index], addresses[index] = transport, transport.Address()
	}
	for _, transport := range transports {
		transport.SetDirectory(meshDirectory{transport.Address(), addresses})
	}
	return transports
}

func rejectIf(isRejected bool, socket net.Conn) (net.Conn, error) {
	if isRejected {
		return nil, errors.Join(errors.New("rejected by the firewall"), socket.Close())
	}
	return socket, nil
}

func TestStoppedRelayIsReplaced(t *testing.T) {
	t.Parallel()
	var allowedRelay atomic.Int64
	allowedRelay.Store(2)
	transports := startMesh(t, 4, func(from, to int, socket net.Conn) (net.Conn, error) {
		return rejectIf(from < 2 && int64(to) != allowedRelay.Load(), socket)
	})
	callPeer := func(t *assert.CollectT) {
		_, err := transports[0].Call(context.Background(), transports[1].Address(), "bulk.echo", nil)
		assert.NoError(t, err)
	}
	require.EventuallyWithT(t, callPeer, time.Minute, 20*time.Millisecond)
	allowedRelay.Store(3)
	require.NoError(t, transports[2].Close())
	require.EventuallyWithT(t, callPeer, time.Minute, 20*time.Millisecond)
}

// smallPacketSocket stops sending at its first large write, as TCP does on a link with a wrong MTU.
type smallPacketSocket struct {
	net.Conn
	isStalled bool
}

func (s *smallPacketSocket) Write(data []byte) (int, error) {
	if s.isStalled = s.isStalled || len(data) > 9000; s.isStalled {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func TestLinkThatDropsLargePacketsIsRelayed(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	transports := startMesh(t, 3, func(from, to int, socket net.Conn) (net.Conn, error) {
		if from == 0 && to == 1 {
			return &smallPacketSocket{Conn: socket}, nil
		}
		return socket, nil
	})
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		_, err := transports[0].Call(ctx, transports[1].Address(), "bulk.echo", make([]byte, 100_000))
		assert.NoError(t, err)
	}, time.Minute, 20*time.Millisecond)
}

func TestPeerThatCannotBeDialedIsReachedInReverse(t *testing.T) {
	longtest.Skip(t)
	for name, isBlocked := range map[string]func(from, to int) bool{
		"inbound":  func(_, to int) bool { return to == 1 },
		"outbound": func(from, _ int) bool { return from == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isHealed atomic.Bool
			transports := startMesh(t, 3, func(from, to int, socket net.Conn) (net.Conn, error) {
				return rejectIf(isBlocked(from, to) && !isHealed.Load(), socket)
			})
			caller, callee := transports[0], transports[1]
			require.EventuallyWithT(t, func(t *assert.CollectT) { assertEchoes(t, callee, caller) }, time.Minute, 20*time.Millisecond)
			require.Contains(t, caller.ListFaultyPeers(), callee.Address())
			require.Eventually(t, func() bool { return callee.IsLinkImpaired(caller.Address()) }, time.Minute, 20*time.Millisecond)

			isHealed.Store(true)
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				assert.Empty(t, caller.ListFaultyPeers())
				assertEchoes(t, caller, callee)
			}, time.Minute, 20*time.Millisecond)
		})
	}
}

func TestRelaysAreTriedConcurrently(t *testing.T) {
	t.Parallel()
	var tunnelCount atomic.Int64
	transports := startMesh(t, 5, func(from, to int, socket net.Conn) (net.Conn, error) {
		if from == 0 && to > 1 {
			tunnelCount.Add(1)
			// Only a relay that is tried while another one is pending works.
			for deadline := time.Now().Add(3 * time.Second); tunnelCount.Load() < 2; time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					tunnelCount.Add(-1)
					return rejectIf(true, socket)
				}
			}
		}
		return rejectIf(from == 0 && to == 1, socket)
	})
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := transports[0].Call(context.Background(), transports[1].Address(), "bulk.echo", nil)
		assert.NoError(t, err)
	}, time.Minute, 20*time.Millisecond)
}
