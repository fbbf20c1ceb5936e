package coordinator

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/metadata"
)

// It is not parallel: under -race, decoding a document of maxPushedBytes beside other clusters can exceed coordinatorTimeout.
func TestEpochIsReturnedWithTheDocumentsOfItsOpening(t *testing.T) {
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

func TestOneOfConcurrentReplacementsSucceeds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	var previous []byte
	for round := range byte(5) {
		areReplaced, errs := make([]bool, len(c.nodes)), make([]error, len(c.nodes))
		var replacements sync.WaitGroup
		for i, node := range c.nodes {
			replacements.Go(func() {
				if _, errs[i] = node.SyncDocuments(c.ctx); errs[i] == nil {
					areReplaced[i], errs[i] = node.ReplaceDocument(c.ctx, "rules", previous, []byte{round, byte(i)})
				}
			})
		}
		replacements.Wait()
		require.NoError(t, errors.Join(errs...))
		_, err := c.nodes[0].SyncDocuments(c.ctx)
		require.NoError(t, err)
		previous, _ = c.nodes[0].GetDocument("rules")
		expected := make([]bool, len(c.nodes))
		expected[previous[1]] = true
		require.Equal(t, expected, areReplaced, "round %d", round)
	}
}

func TestReplacementByAnEqualValueOutdatesADelayedProposal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	node, running := c.findCoordinator(), []byte("running")
	require.NoError(t, node.PutDocument(c.ctx, "rules", running))
	expected := node.getCatalog().Documents["rules"]
	for range 2 {
		seenVersion := node.getCatalog().Version
		isReplaced, err := node.ReplaceDocument(c.ctx, "rules", running, running)
		require.NoError(t, err)
		require.True(t, isReplaced)
		isOutdated, err := node.sendProposal(c.ctx, metadata.Command{PutDocument: &metadata.PutDocument{Key: "rules", Value: []byte("delayed")}}, seenVersion)
		require.NoError(t, err)
		require.True(t, isOutdated)
		require.Equal(t, expected, node.getCatalog().Documents["rules"], "a new version would replicate the value again")
	}
	isReplaced, err := node.ReplaceDocument(c.ctx, "rules", running, []byte("later"))
	require.NoError(t, err)
	require.True(t, isReplaced)
}

func TestConcurrentFencesDoNotFailAReplacement(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	coordinator := c.findCoordinator()
	follower := c.nodes[(slices.Index(c.nodes, coordinator)+1)%len(c.nodes)]
	var previous []byte
	for round := range byte(10) {
		require.NoError(t, coordinator.PutDocument(c.ctx, "rules"+metadata.FenceKeySuffix, nil))
		isReplaced, err := follower.ReplaceDocument(c.ctx, "rules", previous, []byte{round})
		require.NoError(t, err)
		require.True(t, isReplaced, "round %d", round)
		previous, _ = follower.GetDocument("rules")
		require.Equal(t, []byte{round}, previous)
	}
}
