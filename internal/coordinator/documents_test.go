package coordinator

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEpochIsReturnedWithTheDocumentsOfItsOpening(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	for round := range byte(4) {
		// A value that is too large for a directive is always pulled.
		expected, sender := append([]byte{round}, make([]byte, maxPushedBytes)...), c.findCoordinator()
		require.NoError(t, sender.PutDocument(c.ctx, "rules", expected))
		_, err := sender.WaitEpoch(c.ctx, 0)
		require.NoError(t, err)
		for _, node := range c.nodes {
			_, err := node.ReadEpoch(c.ctx)
			require.NoError(t, err)
			actual, _ := node.GetDocument("rules")
			require.True(t, bytes.Equal(expected, actual), "node %d in round %d", node.LocalNode(), round)
		}
	}
}
