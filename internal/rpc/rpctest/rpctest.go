// Package rpctest starts transports for tests.
package rpctest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rpc"
)

// ClusterKey is the key of every transport that this package starts.
const ClusterKey = "cluster key for tests only"

// NewTransport listens on a free loopback port until the test ends.
func NewTransport(t testing.TB) *rpc.Transport { return NewTransportAt(t, "127.0.0.1:0") }

// NewTransportAt listens on address until the test ends.
func NewTransportAt(t testing.TB, address string) *rpc.Transport {
	t.Helper()
	transport, err := rpc.Listen(rpc.Config{Address: address, ClusterKey: ClusterKey})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, transport.Close()) })
	return transport
}
