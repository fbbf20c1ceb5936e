package summary

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/fanout/fanouttest"
	"panedb/internal/store"
	"panedb/internal/tilestore"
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
		"epoch that the cluster has not reached": {func(_ *testCluster, config *Config) {
			files := tilestore.Open(tilestore.Config{Directory: config.Directory, Transport: config.Transport})
			defer files.Close(t.Context())
			for _, tile := range files.SelectTiles(func(tilestore.Tile) bool { return true }) {
				files.Read(tile, func(payload []byte) {
					tile.Epoch += 10
					files.Write(tile, payload)
				})
			}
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
			c, summary := newSizedCluster(t, 2, 4, func(config *Config) { config.Directory = t.TempDir() }), fanouttest.CompileSummary(t, `sum by (service) (load)`)
			c.closePanes(stepCount)
			c.maintain(2, stepCount, summary)
			node := c.nodes[1]
			node.Close()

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
			case name == "old sample":
				require.EqualValues(t, topology.LookbackDelta/paneWidth+1, result.RebuiltSteps)
			case test.areFilesUsed:
				require.Zero(t, result.RebuiltSteps)
			default:
				require.Equal(t, stepCount, result.RebuiltSteps)
			}
		})
	}
}
