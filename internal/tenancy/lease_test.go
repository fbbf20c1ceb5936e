package tenancy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func TestNoNodeServesThePreviousConfigurationAfterAReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion6)
		first, second := cluster.addNode("old"), cluster.addNode("")
		second.requireToken("old")
		second.isCutOff.Set(true)
		first.writeFile("new")
		require.NoError(t, first.Reload(t.Context()))
		require.ErrorIs(t, second.ConfirmConfig(t.Context()), errUnavailable)
		second.restart(false, false)
		require.ErrorIs(t, second.ConfirmConfig(t.Context()), errUnavailable)

		time.AfterFunc(time.Second, func() { second.isCutOff.Set(false) })
		require.NoError(t, second.ConfirmConfig(t.Context()))
		require.Equal(t, first.GetConfig(), second.GetConfig())
		second.isRemoved.Set(true)
		require.ErrorIs(t, second.ConfirmConfig(t.Context()), errUnavailable)
	})
}

func TestElectionDelaysNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion6)
		node, start := cluster.addNode(""), time.Now()
		for index := range 200 {
			node.isCutOff.Set(index >= 100 && index < 135)
			require.NoError(t, node.ConfirmConfig(t.Context()))
			time.Sleep(100 * time.Millisecond)
		}
		require.Equal(t, 20*time.Second, time.Since(start))
		time.Sleep(time.Hour)
		node.stop()
		require.LessOrEqual(t, cluster.readCount, 21, "expected one read a second, and none while idle")
	})
}

func TestNoNodeIgnoresTheHeaderOnceOneAppliesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion5)
		first, second := cluster.addNode(""), cluster.addNode("")
		requireEnabled := func(node *fakeNode, expected bool) {
			t.Helper()
			isEnabled, err := node.IsEnabled(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, isEnabled)
		}
		requireEnabled(second, false)
		second.isCutOff.Set(true)
		first.restart(false, true)
		requireEnabled(first, true)
		_, err := second.IsEnabled(t.Context())
		require.ErrorIs(t, err, errUnavailable)

		time.AfterFunc(time.Second, func() { second.isCutOff.Set(false) })
		requireEnabled(second, true)
		second.isCutOff.Set(true)
		requireEnabled(second, true)
	})
}

func TestOnlyMemberNeedsNoEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion6)
		delete(cluster.routing.Nodes, 2)
		node := cluster.addNode("token")
		node.isCutOff.Set(true)
		time.Sleep(time.Hour)
		node.requireToken("token")
	})
}

func TestClusterWithoutAConfigurationNeedsNoCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion6)
		node := cluster.addNode("")
		node.isCutOff.Set(true)
		time.Sleep(time.Hour)
		require.NoError(t, node.ConfirmConfig(t.Context()))

		first := cluster.addNode("token")
		node.isCutOff.Set(false)
		require.NoError(t, node.ConfirmConfig(t.Context()))
		require.Equal(t, first.GetConfig(), node.GetConfig())
	})
}
