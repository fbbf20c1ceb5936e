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

func TestOnlyAChangeReplacesTheConfiguration(t *testing.T) {
	// Each scenario starts from two nodes whose files have the token "first", and returns the token that the cluster must have.
	for name, scenario := range map[string]func(t *testing.T, a, b *fakeNode) string{
		"restart": func(_ *testing.T, a, b *fakeNode) string {
			a.editFile("second")
			b.restart(true, false)
			return "second"
		},
		"change during a stop": func(_ *testing.T, _, b *fakeNode) string {
			b.stop()
			b.writeFile("second")
			b.restart(true, false)
			return "second"
		},
		"change during a stop, after one on another node": func(_ *testing.T, a, b *fakeNode) string {
			b.stop()
			a.editFile("second")
			b.writeFile("third")
			b.restart(true, false)
			return "third"
		},
		"new node": func(_ *testing.T, a, _ *fakeNode) string {
			a.editFile("second")
			a.coordinator.addNode("first").restart(true, false)
			return "second"
		},
		"new file on one new node": func(_ *testing.T, a, _ *fakeNode) string {
			a.coordinator.addNode("second")
			return "first"
		},
		"new file on all new nodes": func(_ *testing.T, a, _ *fakeNode) string {
			a.coordinator.addNode("second")
			a.coordinator.addNode("second")
			return "second"
		},
		"old file on all new nodes": func(_ *testing.T, a, _ *fakeNode) string {
			a.editFile("second")
			a.coordinator.addNode("first")
			a.coordinator.addNode("first")
			return "second"
		},
		"rollback through another node": func(_ *testing.T, a, b *fakeNode) string {
			a.editFile("second")
			a.editFile("third")
			b.editFile("second")
			return "second"
		},
		"rollback within one poll": func(t *testing.T, a, b *fakeNode) string {
			for _, token := range []string{"second", "third"} {
				a.writeFile(token)
				require.NoError(t, a.PublishChangedFile(t.Context()))
				b.requireToken(token)
				time.Sleep(2 * tickInterval)
			}
			b.writeFile("second")
			return "second"
		},
		"rollback during a stop": func(_ *testing.T, a, b *fakeNode) string {
			a.editFile("second")
			a.editFile("third")
			b.requireToken("third")
			time.Sleep(2 * tickInterval)
			b.stop()
			b.writeFile("second")
			b.restart(true, false)
			return "second"
		},
		"change on a new node": func(_ *testing.T, a, _ *fakeNode) string {
			a.editFile("second")
			a.coordinator.addNode("second").editFile("first")
			return "first"
		},
		"reload on a new node": func(t *testing.T, a, _ *fakeNode) string {
			require.NoError(t, a.coordinator.addNode("second").Reload(t.Context()))
			return "second"
		},
		"added flag": func(_ *testing.T, a, _ *fakeNode) string {
			added := a.coordinator.addNode("")
			added.writeFile("second")
			added.restart(true, false)
			return "second"
		},
		"removed node": func(t *testing.T, _, b *fakeNode) string {
			b.isRemoved.Set(true)
			b.editFile("second")
			require.ErrorIs(t, b.Reload(t.Context()), errUnavailable)
			return "first"
		},
		"rollback": func(_ *testing.T, a, b *fakeNode) string {
			a.editFile("second")
			b.editFile("second")
			b.editFile("first")
			return "first"
		},
		"node that missed two changes": func(_ *testing.T, a, b *fakeNode) string {
			b.stop()
			b.writeFile("second")
			a.editFile("second")
			a.editFile("third")
			b.restart(true, false)
			return "third"
		},
		"earlier change on a node that is cut off": func(_ *testing.T, a, b *fakeNode) string {
			b.isCutOff.Set(true)
			b.editFile("second")
			a.editFile("third")
			b.restart(true, false)
			b.isCutOff.Set(false)
			return "third"
		},
		"later change on a node that is cut off": func(_ *testing.T, a, b *fakeNode) string {
			b.isCutOff.Set(true)
			a.editFile("second")
			b.editFile("third")
			b.isCutOff.Set(false)
			return "third"
		},
		"failed reload of an old file": func(t *testing.T, a, b *fakeNode) string {
			a.editFile("second")
			b.isCutOff.Set(true)
			require.ErrorIs(t, b.Reload(t.Context()), errUnavailable)
			b.isCutOff.Set(false)
			return "second"
		},
		"reversal after an unknown outcome": func(t *testing.T, _, b *fakeNode) string {
			b.losesReplies.Set(true)
			b.writeFile("second")
			require.ErrorIs(t, b.Reload(t.Context()), errUnavailable)
			b.writeFile("first")
			b.restart(true, false)
			b.losesReplies.Set(false)
			b.isCutOff.Set(false)
			return "first"
		},
		"record that cannot be written": func(t *testing.T, a, b *fakeNode) string {
			path := filepath.Join(b.directory, recordFile)
			require.NoError(t, os.Remove(path))
			require.NoError(t, os.MkdirAll(filepath.Join(path, "occupied"), 0o700))
			b.editFile("second")
			a.editFile("third")
			return "third"
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newFakeCoordinator(t, topology.ClusterVersion6)
				a := cluster.addNode("first")
				expected := scenario(t, a, cluster.addNode("first"))
				time.Sleep(3 * pollInterval)
				a.requireToken(expected)
			})
		})
	}
}

func TestEditDoesNotPublishTheIgnoredFileOfAnotherNode(t *testing.T) {
	for delay := time.Duration(0); delay < pollInterval; delay += tickInterval {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCoordinator(t, topology.ClusterVersion6)
			maintained := cluster.addNode("first")
			time.Sleep(pollInterval / 2)
			cluster.addNode("template")
			time.Sleep(2*pollInterval + delay)
			maintained.writeFile("second")
			time.Sleep(2 * pollInterval)
			maintained.requireToken("second")
			require.Len(t, decodePublications(maintained.getState().configDocument), 2)
		})
	}
}

func TestChangedFileIsPublishedOnDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeCoordinator(t, topology.ClusterVersion6).addNode("old")
		node.writeFile("new")
		require.NoError(t, node.PublishChangedFile(t.Context()))
		node.requireToken("new")
	})
}

func TestHalfWrittenFileIsNotPublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeCoordinator(t, topology.ClusterVersion6).addNode("whole")
		node.writeFile("half")
		time.AfterFunc(settleDelay/2, func() { node.writeFile("whole") })
		require.NoError(t, node.PublishChangedFile(t.Context()))
		node.requireToken("whole")
	})
}

func TestFileAppliesToNoNodeBeforeVersion5(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeCoordinator(t, topology.ClusterVersion4).addNode("token")
		require.NoError(t, node.ConfirmConfig(t.Context()))
		require.Empty(t, node.GetConfig().Overrides)
		require.ErrorIs(t, node.PublishChangedFile(t.Context()), errUnavailable)
	})
}

func TestVersion5HasTheFormatsOfItsRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeCoordinator(t, topology.ClusterVersion5).addNode("old")
		node.editFile("new")
		node.requireToken("new")
		require.Equal(t, string(node.GetConfig().Encode()), string(node.getState().configDocument))
		record, err := os.ReadFile(filepath.Join(node.directory, recordFile))
		require.NoError(t, err)
		require.Regexp(t, `^[0-9a-f]{64}\n$`, string(record))
	})
}
