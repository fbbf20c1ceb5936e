package ingest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/topology"
)

// sendScrape removes the hash of the resource, and returns the reply. An empty region is a failed scrape.
func (n *testNode) sendScrape(offset int64, region string, workerCount int) string {
	export := formatScrape(offset, []string{"region", region}, "up=1", fmt.Sprint("workers=", workerCount))
	if region == "" {
		export = formatScrape(offset, nil, "up=0", "workers")
	}
	return listRemovals("otel_resource_hash")["removal"].sendRequest(n, n.service.ServeOTLP, formatRequest(export), "Content-Type", "application/json").Body.String()
}

func TestFailureOfARefusedTargetEndsNoOther(t *testing.T) {
	const start, interval, roundCount = -topology.LookbackDelta, 30_000, 28
	for name, isWestUp := range map[string]func(round int64) bool{
		"flapping": func(round int64) bool { return round%2 == 0 },
		"down":     func(round int64) bool { return round == 0 },
	} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		node := cluster.nodes[0]
		for round := range int64(roundCount) {
			offset := start + round*interval
			require.Equal(t, "{}", node.sendScrape(offset, "east", 10), name)
			if isWestUp(round) {
				require.Contains(t, node.sendScrape(offset+1000, "west", 1000), "otlp-collision", name)
			}
			require.Contains(t, node.sendScrape(offset+2000, "", 0), "otlp-collision", name)
		}
		require.Equal(t, slices.Repeat([]float64{1}, roundCount), cluster.listValues("up"), name)
		require.Equal(t, slices.Repeat([]float64{10}, roundCount), cluster.listValues("workers"), name)
	}
}

func TestFailedScrapeIsSavedAfterACollisionHasEnded(t *testing.T) {
	const start = -topology.LookbackDelta
	for name, successCount := range map[string]int64{"the owner continues": 10, "the owner ends": 0} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		node := cluster.nodes[0]
		require.Equal(t, "{}", node.sendScrape(start, "east", 10), name)
		require.Contains(t, node.sendScrape(start+1000, "west", 1000), "otlp-collision", name)
		for minute := range successCount {
			require.Equal(t, "{}", node.sendScrape(start+(minute+1)*60_000, "east", 10), name)
		}
		require.Equal(t, "{}", node.sendScrape(start+max(successCount*60_000+1000, topology.LookbackDelta), "", 0), name)
	}
}

// This is an expected failure: the correct result has only the samples of east.
func TestTargetThatBeginsWithAFailureTakesAnotherOver(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	for index, region := range []string{"east", "", "west", "east"} {
		cluster.nodes[0].sendScrape(int64(index)*1000, region, 1)
	}
	require.Equal(t, []float64{1, 0, 1}, cluster.listValues("up"))
}

// This is an expected failure: the second scrape is of the same target, and the correct reply has no refusal.
func TestTargetWhoseInfoChangesBetweenTwoScrapesIsRefused(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	require.Equal(t, "{}", node.sendScrape(0, "east", 3))
	require.Contains(t, node.sendScrape(15_000, "west", 1), "otlp-collision")
}

// relayThroughTwoPods sends two points of one counter that differ in k8s.pod.name, and returns the message of the second reply.
func relayThroughTwoPods(t *testing.T, instance string, extraLabels ...string) (message string) {
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), labelChange{extraLabels, listReplicaRules("host_name")}
	for index, pod := range []string{"old", "new"} {
		require.Empty(t, message)
		stream := newPodStream("orders", otlptest.CumulativeSum, pod)
		if stream.Resource["host.name"] = "node"; instance != "" {
			stream.Resource["service.instance.id"] = instance
		}
		point := stream.NewPoint(testNow+int64(index)*15_000, 1)
		point.Start = (testNow - 3_600_000) * 1e6
		message = change.sendPoints(cluster.nodes[0], point)
	}
	return message
}

func TestGatewayWithANewPodNameContinuesTheStreamsOfAnInstance(t *testing.T) {
	require.Empty(t, relayThroughTwoPods(t, "shop-1"))
	require.Contains(t, relayThroughTwoPods(t, "shop-1", "instance="), "otlp-collision")
}

// This is an expected failure: the correct reply has no refusal.
func TestGatewayWithANewPodNameCollidesWithoutAnInstance(t *testing.T) {
	require.Contains(t, relayThroughTwoPods(t, ""), "otlp-collision")
}

// This is an expected failure: the correct result has the counter of only one pod.
func TestReplicaRuleMergesPodsWithOneInstance(t *testing.T) {
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), labelChange{rules: listReplicaRules("host_name")}
	for index := range int64(4) {
		stream := newPodStream("orders", otlptest.CumulativeSum, fmt.Sprint(index%2))
		stream.Resource["host.name"], stream.Resource["service.instance.id"] = "node", "localhost:9464"
		require.Empty(t, change.sendPoints(cluster.nodes[0], stream.NewPoint(testNow+index*15_000, float64(index%2))))
	}
	require.Equal(t, []float64{0, 1, 0, 1}, cluster.listValues("orders"))
}
