package rpc

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func listenOnLoopback(t *testing.T) *Transport {
	transport, err := Listen(Config{Address: "127.0.0.1:0", ClusterKey: "the key of the test cluster"})
	require.NoError(t, err)
	t.Cleanup(func() { transport.Close() })
	return transport
}

func replyEmpty(context.Context, []byte) ([]byte, error) { return nil, nil }

// callAndCountDialed returns the number of connections that the caller has dialed and still holds.
func callAndCountDialed(t *testing.T, caller, callee *Transport, method string) (count int) {
	_, err := caller.Call(t.Context(), callee.Address(), method, nil)
	require.NoError(t, err)
	caller.mutex.RLock()
	defer caller.mutex.RUnlock()
	for _, c := range caller.connections {
		if c.isDialed {
			count++
		}
	}
	return count
}

func TestOnlyIdleConnectionsAreClosed(t *testing.T) {
	caller, callee := listenOnLoopback(t), listenOnLoopback(t)
	caller.ConfigureLane("durable", Lane{IdleTimeout: time.Hour})
	callee.Handle("idle.ping", replyEmpty)
	callee.Handle("durable.ping", replyEmpty)
	callee.Handle("busy.sweep", func(context.Context, []byte) ([]byte, error) {
		for range IdleTimeout/tickInterval + 1 {
			caller.tickConnections()
		}
		return nil, nil
	})
	require.Equal(t, 1, callAndCountDialed(t, caller, callee, "idle.ping"))
	require.Equal(t, 2, callAndCountDialed(t, caller, callee, "durable.ping"))
	require.Equal(t, 2, callAndCountDialed(t, caller, callee, "busy.sweep"))
	require.Equal(t, 3, callAndCountDialed(t, caller, callee, "idle.ping"))
}

func TestSharedLaneHasOneConnectionForBothDirections(t *testing.T) {
	first, second := listenOnLoopback(t), listenOnLoopback(t)
	for _, transport := range []*Transport{first, second} {
		transport.ConfigureLane("shared", Lane{IsShared: true})
		transport.Handle("shared.ping", replyEmpty)
		transport.Handle("bulk.ping", replyEmpty)
	}
	require.Equal(t, 1, callAndCountDialed(t, first, second, "shared.ping"))
	require.Equal(t, 0, callAndCountDialed(t, second, first, "shared.ping"))
	require.Equal(t, 2, callAndCountDialed(t, first, second, "bulk.ping"))
	require.Equal(t, 1, callAndCountDialed(t, second, first, "bulk.ping"))
}

func TestMonitorDoesNotDeadlockWithCallsOnASharedConnection(t *testing.T) {
	caller, callee := listenOnLoopback(t), listenOnLoopback(t)
	caller.ConfigureLane("shared", Lane{IsShared: true})
	callee.Handle("shared.ping", replyEmpty)
	var monitor sync.WaitGroup
	t.Cleanup(monitor.Wait)
	monitor.Go(func() {
		for t.Context().Err() == nil {
			callee.tickConnections()
			runtime.Gosched()
		}
	})
	var calls errgroup.Group
	for range 5000 {
		calls.Go(func() error {
			_, err := caller.Call(t.Context(), callee.Address(), "shared.ping", nil)
			return err
		})
	}
	require.NoError(t, calls.Wait())
}
