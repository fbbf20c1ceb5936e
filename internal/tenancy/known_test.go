package tenancy

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// These tests are expected failures of docs/known-issues.md. Each asserts its bug, so a fix fails it.

func TestNodeThatIsCutOffMissesTheFirstConfiguration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion8)
		node := cluster.addNode("")
		node.isCutOff.Set(true)
		require.NoError(t, cluster.addNode("token").Reload(t.Context()))
		require.NoError(t, node.ConfirmConfig(t.Context()), "unexpected pass")
		require.Empty(t, node.GetConfig().Overrides, "unexpected pass")
	})
}

// One of two members is no minority; see markDeleted.
func TestTokenOfADeletedFileStaysValidWhileAMemberIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion8)
		nodes := []*fakeNode{cluster.addNode("token"), cluster.addNode("token")}
		for _, node := range nodes {
			node.writeFiles(map[string]string{"token": "token", "runtime.yaml": "overrides: {a: {write_token_file: token}}"})
		}
		time.Sleep(3 * pollInterval)
		nodes[1].stop()
		for _, node := range nodes {
			require.NoError(t, os.Remove(filepath.Join(node.directory, "token")))
		}
		require.Equal(t, []string{"token"}, nodes[0].listWorkingTokens("token"), "unexpected pass")
		nodes[1].restart(true, false)
		require.Empty(t, nodes[0].listWorkingTokens("token"))
	})
}

func TestTokenOfARemovedFlagStaysValidWhileAMemberIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startThreeNodesWithTokenFiles(t)
		nodes[2].stop()
		nodes[0].restart(false, false)
		nodes[1].restart(false, false)
		require.Equal(t, []string{"a1"}, nodes[0].listWorkingTokens("a1"), "unexpected pass")
		nodes[2].restart(false, false)
		require.Empty(t, nodes[0].listWorkingTokens("a1"))
	})
}

func TestEditOnAStoppedNodeReplacesALaterChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion8)
		running, stopped := cluster.addNode("first"), cluster.addNode("first")
		stopped.stop()
		stopped.editFile("second")
		running.editFile("third")
		stopped.restart(true, false)
		require.Equal(t, []string{"second"}, running.listWorkingTokens("second", "third"), "unexpected pass")
	})
}

func TestNewNodesPublishAConfigurationThatWasReplacedAtClusterVersion5(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion5)
		upgraded := cluster.routing
		upgraded.ClusterVersion = topology.ClusterVersion8
		first := cluster.addNode("first")
		first.editFile("second")
		first.stop()
		cluster.routing = upgraded
		cluster.addNode("first")
		require.Equal(t, []string{"first"}, cluster.addNode("first").listWorkingTokens("first", "second"), "unexpected pass")
	})
}
