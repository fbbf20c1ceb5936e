package rpc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyIdleConnectionsAreClosed(t *testing.T) {
	listen := func() *Transport {
		transport, err := Listen(Config{Address: "127.0.0.1:0", ClusterKey: "the key of the test cluster"})
		require.NoError(t, err)
		t.Cleanup(func() { transport.Close() })
		return transport
	}
	caller, callee := listen(), listen()
	callee.Handle("idle.ping", func(context.Context, []byte) ([]byte, error) { return nil, nil })
	callee.Handle("busy.sweep", func(context.Context, []byte) ([]byte, error) {
		caller.closeIdleClients()
		caller.closeIdleClients()
		return nil, nil
	})
	call := func(method string) (connectionCount int) {
		_, err := caller.Call(t.Context(), callee.Address(), method, nil)
		require.NoError(t, err)
		caller.mutex.RLock()
		defer caller.mutex.RUnlock()
		return len(caller.clients)
	}
	require.Equal(t, 1, call("idle.ping"))
	require.Equal(t, 1, call("busy.sweep"))
	require.Equal(t, 2, call("idle.ping"))
}
