package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
	"panedb/internal/wire"
)

func TestCopyOfANodeIsIgnoredWhileThatRuns(t *testing.T) {
	t.Parallel()
	const first, other = "127.0.0.1:1", "127.0.0.1:2"
	host := &Host{}
	host.network = network{host: host, peers: map[topology.NodeID]*peer{}}
	receiveFrom := func(address string) (replyAddress string) {
		var frame wire.Encoder
		frame.Byte(frameVersion)
		frame.Text("")
		frame.Uvarint(2)
		frame.Text(address)
		frame.Uint64(0)
		frame.Uint64(0)
		host.receiveFrame(frame.Bytes)
		return host.network.getAddress(host.network.getPeer(2))
	}
	require.Equal(t, first, receiveFrom(first))
	require.Equal(t, first, receiveFrom(other))
	for range silenceTicks + 1 {
		host.network.getPeer(2).tickDelay()
	}
	require.Equal(t, other, receiveFrom(other), "a move after the first process has stopped")
}
