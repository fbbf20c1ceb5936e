package summary

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/fanout/fanouttest"
	"panedb/internal/store"
	"panedb/internal/topology"
)

func TestTileFilesSpareScansAndChangeNoAnswer(t *testing.T) {
	const stepCount = 200
	damageFiles := func(damage func(data []byte) []byte) func(*testCluster, *Config) {
		return func(_ *testCluster, config *Config) {
			paths, err := filepath.Glob(filepath.Join(config.Directory, "*"))
			require.NoError(t, err)
			for _, path := range paths {
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, damage(data), 0o600))
			}
		}
	}
	const planFirstCase, expiredCase = "plan before routing", "expired epoch"
	for name, test := range map[string]struct {
		change       func(*testCluster, *Config)
		areFilesUsed bool
	}{
		planFirstCase: {func(*testCluster, *Config) {}, true},
		"late sample": {func(c *testCluster, _ *Config) {
			c.Append(fanouttest.NewHostSeries("load", 1), c.Epoch.Watermark-39*paneWidth, 7)
		}, true},
		"old sample of another metric": {func(c *testCluster, _ *Config) {
			c.AppendWithFlags(fanouttest.NewHostSeries("other", 1), c.Epoch.Watermark-150*paneWidth, 7, store.BypassLateness)
		}, true},
		"old sample": {func(c *testCluster, _ *Config) {
			c.AppendWithFlags(fanouttest.NewHostSeries("load", 1), c.Epoch.Watermark-150*paneWidth, 7, store.BypassLateness)
		}, true},
		"epoch that the cluster has not reached": {func(c *testCluster, config *Config) {
			damageFiles(func(data []byte) []byte {
				decoded, err := decodeTile("", data)
				require.NoError(t, err)
				decoded.epoch.Number += 10
				name := describeTileFile(c.nodes[0].getDescriptor(decoded.summary), decoded, nil).name
				require.NoError(t, os.WriteFile(filepath.Join(config.Directory, name), encodeTile("", decoded), 0o600))
				return nil
			})(c, config)
		}, false},
		expiredCase: {func(c *testCluster, _ *Config) {
			saved := c.Epoch
			c.Append(fanouttest.NewHostSeries("load", 1), c.Epoch.Watermark-39*paneWidth, 7)
			c.SetHook(func(_ context.Context, _ topology.PartitionID, epoch topology.Epoch) error {
				if epoch == saved {
					return store.ErrEpochUnavailable
				}
				return nil
			})
		}, true},
		"other cluster": {func(_ *testCluster, config *Config) { config.ClusterID = "other" }, false},
		"truncated":     {damageFiles(func(data []byte) []byte { return data[:len(data)/2] }), false},
		"flipped bit": {damageFiles(func(data []byte) []byte {
			data[len(data)/2] ^= 1
			return data
		}), false},
	} {
		t.Run(name, func(t *testing.T) {
			c, summary := newSizedCluster(t, 2, 4, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
			c.closePanes(stepCount)
			c.maintain(2, stepCount, summary)
			node := c.nodes[1]
			node.Close()
			node.config.Directory = t.TempDir()
			require.NoError(t, newTileFiles(node.owner).saveTiles(t.Context()))

			config := node.config
			test.change(c, &config)
			node.Service = New(config)
			t.Cleanup(node.Close)
			if name == planFirstCase {
				require.NoError(t, node.owner.waitLoaded(t.Context(), c.Epoch))
				node.SetPlan(Plan{})
			}
			c.setOwners(2)
			c.ApplyBarrier(1)
			read := Read{Summary: summary, Steps: c.GetLastSteps(stepCount)}
			result := c.nodes[0].readAt(c.Epoch, read)
			c.requireRebuildEquals(c.Epoch, read, result)
			switch {
			case name == expiredCase:
				require.EqualValues(t, store.SettledAge/paneWidth+2, result.RebuiltSteps)
			case test.areFilesUsed:
				require.Zero(t, result.RebuiltSteps)
			default:
				require.Equal(t, stepCount, result.RebuiltSteps)
			}
		})
	}
}

func TestTileFilesShrinkWithTheFreeSpace(t *testing.T) {
	c := newSizedCluster(t, 2, 4, nil)
	valuable, other := fanouttest.CompileSummary(t, `sum by (service) (load)`), fanouttest.CompileSummary(t, `max by (service) (load)`)
	c.maintain(2, 10, valuable, other)
	node := c.nodes[1]
	node.Close()
	node.config.Directory = t.TempDir()
	files := newTileFiles(node.owner)
	saveWithFreeBytes := func(freeBytes int64) (fileCount int) {
		files.getFreeBytes = func(string) (int64, error) { return freeBytes, nil }
		require.NoError(t, files.saveTiles(t.Context()))
		entries, err := os.ReadDir(node.config.Directory)
		require.NoError(t, err)
		return len(entries)
	}
	require.Equal(t, 2, saveWithFreeBytes(1<<30))
	require.Zero(t, saveWithFreeBytes(0))
	require.Equal(t, 2, saveWithFreeBytes(1<<30))
}
