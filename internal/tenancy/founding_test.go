package tenancy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func TestFounderWithoutAFileWaitsForThatOfAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion8)
		cluster.isFounding = true
		node := cluster.addNode("")
		require.Error(t, node.Ready())
		cluster.addNode("token")
		require.NoError(t, node.ConfirmConfig(t.Context()))
		require.True(t, node.HasTokens())
	})
}

func TestFoundersWithoutAFileWaitOnlyForPeersThatDoNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion8)
		cluster.isFounding = true
		first, second := cluster.addNode(""), cluster.addNode("")
		require.NoError(t, first.Ready())
		require.NoError(t, second.Ready())

		second.stop()
		added := cluster.addNode("")
		time.Sleep(foundingTimeout)
		require.NoError(t, added.Ready())
	})
}
