// Package membership tests adding and removing nodes under load.
package membership

import (
	"context"
	"flag"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator"
	"panedb/internal/loadgen"
	"panedb/internal/loadgen/report"
	"panedb/internal/localcluster"
	"panedb/internal/longtest"
	"panedb/internal/node"
	"panedb/test/harness"
)

var (
	hostCount      = flag.Int("hosts", 240, "Hosts of the generated fleet.")
	seriesPerHost  = flag.Int("series-per-host", 60, "Series of each host.")
	partitionCount = flag.Int("partitions", 32, "Partitions of the cluster.")
)

// maxImbalance is the greatest relative difference between a node's series and the mean.
const maxImbalance = 0.2

func TestMain(m *testing.M) { harness.Main(m) }

func TestGrowFromThreeToSixNodesAndShrinkUnderLoad(t *testing.T) {
	founders := harness.StartCluster(t, 3, map[string]any{"partitions": *partitionCount})
	stopLoad := startLoad(t, founders.URLs())
	// The checker compares points strictly only once their samples must be visible.
	time.Sleep(loadgen.DefaultConfig().Visibility)

	start, added := time.Now(), addNodes(t, founders, 3)
	status := waitBalanced(t, founders, 6)
	t.Logf("grew in %s", time.Since(start))
	for _, member := range status.Nodes {
		t.Logf("node %d: %d series, %d replicas, %d leaders", member.ID, *member.Series, member.Replicas, member.Leaders)
	}

	start = time.Now()
	addedIDs := "node=4&node=5&node=6"
	callAdmin(t, founders, node.DrainPath, addedIDs)
	waitBalanced(t, founders, 3)
	callAdmin(t, founders, node.RemovePath, addedIDs)
	added.Stop()
	t.Logf("shrank in %s", time.Since(start))

	result := stopLoad()
	counters := result.Measured.Counters
	t.Logf("counters %v, checks %v", counters, result.Checks)
	require.NoError(t, result.Err())
	require.Positive(t, counters[report.Queries])
	require.Positive(t, result.Checks["check.fleet.strict_points"]+result.Checks["check.service.strict_points"])
	require.Zero(t, counters[report.MissedQueries]+counters[report.RefusedRequests], "%v", result.Errors)
}

func TestSamplesSurviveTheReplacementOfANode(t *testing.T) {
	longtest.Exempt(t)
	founders := harness.StartCluster(t, 3, map[string]any{"partitions": 2})
	harness.Import(t, founders.Nodes[0].URL, harness.FormatCounter(`c{instance="a"}`, 0, 60)+harness.FormatCounter(`c{instance="b"}`, 0, 60))
	added := addNodes(t, founders, 1)
	removedID := harness.GetStatus(t, founders.Nodes[0].URL).Nodes[2].ID
	removed := harness.FindNode(t, founders, removedID)
	callAdmin(t, founders, node.DrainPath, fmt.Sprint("node=", removedID))
	harness.WaitUntil(t, func() error {
		if state := harness.GetStatus(t, added.Nodes[0].URL).Nodes[2].State; state != "drained" {
			return fmt.Errorf("node %d is %s, expected drained", removedID, state)
		}
		return nil
	})
	callAdmin(t, founders, node.RemovePath, fmt.Sprint("node=", removedID))
	removed.Kill()
	require.Equal(t, 10.0, harness.QueryScalar(t, added.Nodes[0].URL, "sum(count_over_time(c[2m]))", 60))
}

// startLoad returns once the history is loaded and the queries have started.
func startLoad(t *testing.T, targets []string) (stop func() *report.Report) {
	config, isMeasuring := loadgen.DefaultConfig(), make(chan struct{})
	config.Targets, config.Hosts, config.SeriesPerHost, config.Panels = targets, *hostCount, *seriesPerHost, max(20, *hostCount/15)
	config.History, config.Warmup, config.Duration, config.Refresh = 3*time.Minute, 0, 0, 2*time.Second
	config.OnPhase = func(name string) {
		if name == loadgen.PhaseMeasured {
			close(isMeasuring)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	var result *report.Report
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = loadgen.Run(ctx, config)
	}()
	select {
	case <-isMeasuring:
	case <-done:
		require.NoError(t, err)
	}
	return func() *report.Report {
		cancel()
		<-done
		require.NoError(t, err)
		return result
	}
}

// addNodes starts nodes that know only one seed address and the cluster key.
func addNodes(t *testing.T, founders *localcluster.Cluster, count int) *localcluster.Cluster {
	added := harness.ConfigureCluster(t, count, map[string]any{
		"initial-peers": []string{}, "join": []string{founders.Nodes[0].PeerAddress},
		"cluster-key-file": filepath.Join(filepath.Dir(founders.Nodes[0].Directory), "cluster-key"),
	})
	require.NoError(t, added.Start())
	harness.WaitReady(t, added)
	return added
}

func callAdmin(t *testing.T, cluster *localcluster.Cluster, path, query string) {
	reply, err := harness.Send(http.MethodPost, cluster.Nodes[0].URL+path+"?"+query, "", "X-Panedb-Token", cluster.AdminToken)
	require.NoError(t, err)
	require.Less(t, reply.Status, 300, reply.Body)
}

// waitBalanced waits until nothing moves, and nodeCount nodes hold all series evenly.
func waitBalanced(t *testing.T, cluster *localcluster.Cluster, nodeCount int) (status coordinator.Status) {
	harness.WaitUntil(t, func() error {
		status = harness.GetStatus(t, cluster.Nodes[0].URL)
		holders := slices.DeleteFunc(slices.Clone(status.Nodes), func(member coordinator.NodeStatus) bool { return member.State == "drained" })
		isMoving := func(group coordinator.GroupStatus) bool { return len(group.Target) > 0 }
		isUnmeasured := func(member coordinator.NodeStatus) bool { return member.Series == nil }
		if len(holders) != nodeCount || slices.ContainsFunc(holders, isUnmeasured) || slices.ContainsFunc(status.Partitions, isMoving) {
			return fmt.Errorf("replicas are moving: %+v", status.Nodes)
		}
		mean := 0.0
		for _, holder := range holders {
			mean += float64(*holder.Series) / float64(nodeCount)
		}
		for _, holder := range holders {
			if math.Abs(float64(*holder.Series)-mean) >= maxImbalance*mean {
				return fmt.Errorf("node %d has %d series, and the mean is %.0f", holder.ID, *holder.Series, mean)
			}
		}
		return nil
	})
	return status
}
