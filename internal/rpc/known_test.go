package rpc_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An expected failure. No node can dial the callee, which has dialed only the third. The correct result is a call that succeeds.
func TestPeerThatCannotBeDialedAndHasNotDialedIsUnreachable(t *testing.T) {
	t.Parallel()
	var relayAttemptCount atomic.Int64
	transports := startMesh(t, 3, func(from, to int, socket net.Conn) (net.Conn, error) {
		if from == 0 && to == 2 {
			relayAttemptCount.Add(1)
		}
		return rejectIf(to == 1, socket)
	})
	_, err := transports[1].Call(t.Context(), transports[2].Address(), "shared.echo", nil)
	require.NoError(t, err)
	for deadline := time.Now().Add(time.Minute); relayAttemptCount.Load() < 2; time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the route was not checked twice")
		_, err = transports[0].Call(t.Context(), transports[1].Address(), "bulk.echo", nil)
		require.Error(t, err, "unexpected pass")
	}
}
