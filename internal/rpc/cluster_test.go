package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
)

func TestMembersOfDifferentClustersRefuseEachOther(t *testing.T) {
	member, other, newcomer := rpctest.NewTransport(t), rpctest.NewTransport(t), rpctest.NewTransport(t)
	for _, transport := range []*rpc.Transport{member, other, newcomer} {
		transport.Handle("test.echo", echoRequest)
	}
	call := func(from, to *rpc.Transport) error {
		_, err := from.Call(t.Context(), to.Address(), "test.echo", nil)
		return err
	}
	require.NoError(t, member.SetClusterID("first"))
	require.NoError(t, call(member, other))
	require.NoError(t, call(other, member))

	// The connections from before the second cluster was founded must not carry another call.
	require.NoError(t, other.SetClusterID("second"))
	for _, pair := range [][2]*rpc.Transport{{member, other}, {other, member}} {
		require.ErrorIs(t, call(pair[0], pair[1]), rpc.ErrUnreachable)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.ErrorContains(t, call(pair[0], pair[1]), "another cluster")
		}, 10*time.Second, 10*time.Millisecond)
	}

	require.NoError(t, call(newcomer, member))
	require.NoError(t, newcomer.SetClusterID("first"))
	require.NoError(t, call(newcomer, member))
}
