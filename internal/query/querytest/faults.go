package querytest

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// SetOwners gives all nodes but the last, which rebuilds every read, the owners with those IDs.
func (c *Cluster) SetOwners(ids ...int) {
	c.routing = summary.Routing{}
	for _, id := range ids {
		c.routing.Owners = append(c.routing.Owners, topology.NodeID(id))
	}
	c.Services[len(c.Services)-1].SetRouting(summary.Routing{})
	for _, service := range c.Services[:len(c.Services)-1] {
		service.SetRouting(c.routing)
	}
}

// SaveTiles makes the summaries in a node's memory its plan, and does what its periodic saves do.
func (c *Cluster) SaveTiles(node int) {
	var plan summary.Plan
	for _, status := range c.Services[node].ListStatuses() {
		plan.Placements = append(plan.Placements, summary.Placement{Source: status.Placement.Source, RetainedPanes: status.HeldPanes})
	}
	c.Services[node].SetPlan(plan)
	c.Engines[node].SaveAnswers()
	c.Services[node].SaveTiles(c.t.Context())
}

// RestartNode stops a node gracefully, calls changeFiles unless that is nil, and starts the node again.
func (c *Cluster) RestartNode(node int, changeFiles func(tileDirectory string)) {
	c.Engines[node].SaveAnswers()
	c.Services[node].Close()
	if changeFiles != nil {
		changeFiles(c.configs[node].Directory)
	}
	c.startNode(node)
	c.Services[node].SetRouting(c.routing)
}

// KillNode restarts a node with the tile files that it has now.
func (c *Cluster) KillNode(node int) {
	directory, contents := c.configs[node].Directory, map[string][]byte{}
	files, err := os.ReadDir(directory)
	require.NoError(c.t, err)
	for _, file := range files {
		if data, err := os.ReadFile(filepath.Join(directory, file.Name())); err == nil && len(data) > 0 { // It may just have been replaced.
			contents[file.Name()] = data
		}
	}
	c.RestartNode(node, func(string) {
		require.NoError(c.t, os.RemoveAll(directory))
		require.NoError(c.t, os.Mkdir(directory, 0o700))
		for name, data := range contents {
			require.NoError(c.t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
		}
	})
}

// checkpoint is a copy of a store.
type checkpoint struct {
	manifest []byte
	files    map[string][]byte
}

// ReopenPartition replaces a store by one that starts from its checkpoint.
func (c *Cluster) ReopenPartition(index int) {
	manifest, names, err := c.Stores[index].Checkpoint()()
	require.NoError(c.t, err)
	c.checkpoints[index] = checkpoint{manifest, map[string][]byte{}}
	for _, name := range names {
		c.checkpoints[index].files[name], err = os.ReadFile(filepath.Join(c.storeDirectories[index], name))
		require.NoError(c.t, err)
	}
	c.openStore(index)
}

// RecoverPartition is a forced recovery that loses all changes since the last ReopenPartition. It publishes an epoch.
func (c *Cluster) RecoverPartition(index int) {
	c.openStore(index)
	c.Stores[index].InvalidateHistory()
	c.Publish(c.Epoch().Watermark)
}

// openStore starts a store from the partition's checkpoint, which may be empty.
func (c *Cluster) openStore(index int) {
	directory := c.t.TempDir()
	for name, data := range c.checkpoints[index].files {
		require.NoError(c.t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
	}
	partition, err := store.Open(directory, c.checkpoints[index].manifest, store.Options{})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, partition.Close()) })
	c.storesMutex.Lock()
	defer c.storesMutex.Unlock()
	c.Stores[index], c.storeDirectories[index] = partition, directory
}
