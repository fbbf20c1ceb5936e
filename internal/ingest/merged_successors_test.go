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

// sendRepeatedFailure is sendScrape for a failed scrape that follows no success, and so has no stale markers.
func (n *testNode) sendRepeatedFailure(offset int64) string {
	body := formatRequest(formatScrape(offset, nil, "up=0"))
	return listRemovals("otel_resource_hash")["removal"].sendRequest(n, n.service.ServeOTLP, body, "Content-Type", "application/json").Body.String()
}

// The scrapes of east arrive lag rounds after those of west. The first failure is an expected failure: the correct result lacks it.
func TestTargetThatBeginsWithAFailureSavesOnlyThat(t *testing.T) {
	for _, interval := range []int64{10_000, 15_000, 60_000} {
		for _, test := range []struct{ firstRound, lag, phase int64 }{{0, 0, 4000}, {1, 0, 7000}, {3, 0, 4000}, {3, 1, 4000}} {
			cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
			node, expected := cluster.nodes[0], slices.Repeat([]float64{1}, 8)
			for round := range int64(8) {
				require.Equal(t, "{}", node.sendScrape(round*interval, "east", 1))
				if offset := (round+test.lag)*interval + test.phase; round >= test.firstRound {
					require.Equal(t, round > 0 && round == test.firstRound, node.sendRepeatedFailure(offset) == "{}", "%d %v %d", interval, test, round)
					if round > 5 || test.lag == 0 && test.firstRound == 3 {
						require.Contains(t, node.sendScrape(offset+1000, "west", 1000), "otlp-collision")
					}
				}
			}
			if test.firstRound > 0 {
				expected = slices.Insert(expected, int(test.firstRound+test.lag)+1, 0)
			}
			require.Equal(t, expected, cluster.listValues("up"))
		}
	}
}

// The Collector restarts with another phase after the third scrape. An empty region is a failed scrape.
func TestFailureAfterARestartOfTheCollectorIsNoCollision(t *testing.T) {
	for _, regions := range [][]string{{"", "east", "east", "", "west", "west"}, {"", "", "", "west"}} {
		for _, phase := range []int64{-6000, 3000} {
			node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
			for round, region := range append([]string{"east", "east", "east"}, regions...) {
				offset := int64(round)*10_000 + phase*int64(min(round/3, 1))
				if region == "" {
					require.Equal(t, "{}", node.sendRepeatedFailure(offset), "%v %d", regions, round)
				} else {
					require.Equal(t, "{}", node.sendScrape(offset, region, 1), "%v %d", regions, round)
				}
			}
		}
	}
}

func TestFailuresOfAnOwnerAreSavedDuringACollision(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	node, expected := cluster.nodes[0], []float64{1, 1, 1, 0, 0, 0, 1, 0, 1}
	for round, up := range expected {
		if offset := int64(round) * 20_000; up == 1 {
			require.Equal(t, "{}", node.sendScrape(offset, "east", 1))
		} else {
			require.Equal(t, "{}", node.sendRepeatedFailure(offset))
		}
		require.Contains(t, node.sendScrape(int64(round)*20_000+7000, "west", 1000), "otlp-collision")
	}
	require.Equal(t, expected, cluster.listValues("up"))
}

func TestTargetWhoseInfoChangesKeepsItsSeries(t *testing.T) {
	// An empty region is a failed scrape.
	regions := []string{"east", "east", "east", "west", "west", "east", "east", "", "north", "north", "north"}
	for _, order := range [][]int64{{0, 3}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, {0, 1, 2, 9, 8, 6, 10, 7, 5}} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		for _, round := range order {
			require.Equal(t, "{}", cluster.nodes[0].sendScrape(round*15_000+round%3*20, regions[round], 1), "%d of %v", round, order)
		}
		require.Len(t, cluster.listValues("up"), len(order))
	}
}

// The Collector of the second has restarted too.
func TestTargetWithAnotherScheduleTakesOverOnlyFromAnOverdueOne(t *testing.T) {
	for _, hasCollided := range []bool{false, true} {
		node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
		for round := range int64(8) {
			if round < 4 {
				require.Equal(t, "{}", node.sendScrape(round*10_000, "east", 1))
			}
			if round >= 3 || hasCollided {
				require.Equal(t, round >= 6 && !hasCollided, node.sendScrape(round*10_000+3000, "west", 1) == "{}", round)
			}
		}
	}
}

func TestNewStreamOfAnExportDoesNotTakeOverFromALaterPoint(t *testing.T) {
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), listRemovals("customer")["removal"]
	for round := range int64(5) {
		var points []otlptest.Point
		for customer := min(round/3, 1); customer >= 0; customer-- {
			point := otlptest.Stream{Name: "orders", Kind: otlptest.CumulativeSum, Attributes: otlptest.Attributes{"customer": fmt.Sprint(customer)}}.NewPoint(testNow+round*15_000, float64(customer))
			point.Start = (testNow - 60_000) * 1e6
			points = append(points, point)
		}
		require.Equal(t, len(points) == 1, change.sendPoints(cluster.nodes[0], points...) == "")
	}
	require.Equal(t, make([]float64, 5), cluster.listValues("orders"))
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

func TestGatewayWithANewPodNameContinuesItsStreams(t *testing.T) {
	require.Empty(t, relayThroughTwoPods(t, "shop-1"))
	require.Empty(t, relayThroughTwoPods(t, "shop-1", "instance="))
	require.Empty(t, relayThroughTwoPods(t, ""))
}

// relayPoint sends a counter through rules that set a replica label, and returns the message of the reply.
func (n *testNode) relayPoint(pod string, startOffset, offset int64, value float64) string {
	stream := newPodStream("orders", otlptest.CumulativeSum, pod)
	stream.Resource["host.name"], stream.Resource["service.instance.id"] = "node", "localhost:9464"
	point := stream.NewPoint(testNow+offset, value)
	point.Start = (testNow + startOffset) * 1e6
	return labelChange{rules: listReplicaRules("host_name")}.sendPoints(n, point)
}

func TestRelayedStreamContinuesThroughRestarts(t *testing.T) {
	for _, startOffset := range []int64{-60_000, -100 * 3_600_000, -testNow} {
		node, pod := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0], "first"
		for round := range int64(12) {
			if round == 6 { // The producer restarts.
				startOffset = round*10_000 - 3000
			} else if round%3 == 0 {
				pod = fmt.Sprint(round)
			}
			require.Empty(t, node.relayPoint(pod, startOffset, round*10_000, 1), round)
		}
	}
}

func TestPodSwitchRefusesNoPointOfOneStream(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.layout.ClusterVersion, cluster.layout.FoundingVersion = topology.ClusterVersion7, topology.ClusterVersion7
	node := cluster.nodes[0]
	sendRounds := func(rounds ...int64) {
		for _, round := range rounds {
			require.Empty(t, node.relayPoint("gateway", -60_000, round*40_000+round*round*100, 1), round)
		}
	}
	sendRounds(0, 1, 3)
	cluster.layout.ClusterVersion, cluster.documents.values[topology.PodSwitchDocument] = topology.ClusterVersion8, fmt.Append(nil, testNow+170_000)
	sendRounds(2, 3, 5, 4, 6, 7, 8, 9, 10, 12, 11, 13)
	require.Contains(t, node.relayPoint("other", -60_000, 545_000, 1), "otlp-collision")
}

// The gauge has no start time. The old pod's last point shows that the two are concurrent.
func TestReplacedCollectorWithAnotherScheduleContinuesItsStreams(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	for round, pod := range "xxxyyy" {
		require.Empty(t, node.relayPoint(string(pod), -testNow, int64(round)*10_000-int64(round/3)*4000, 1), round)
	}
	require.Contains(t, node.relayPoint("x", -testNow, 50_000, 1), "otlp-collision")
}

// The refusals in rounds 6 and 7 are an expected failure: y has stopped, and the correct replies have none.
func TestSurvivorOfOverlappingCollectorsWaitsOnlyUntilTheOtherIsOverdue(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	for round := range int64(10) {
		require.Equal(t, round < 4 || round > 7, node.relayPoint("x", -testNow, round*10_000, 1) == "", round)
		if round >= 3 && round < 6 {
			require.Empty(t, node.relayPoint("y", -testNow, round*10_000+4000, 1), round)
		}
	}
}

// Epochs follow the samples, as in a healthy cluster. The survivor waits no longer than without them.
func TestSurvivorOfOverlappingCollectorsDoesNotWaitForEpochs(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	for round := range int64(10) {
		cluster.closeEpoch(testNow + round*10_000 - 5000)
		require.Equal(t, round < 4 || round > 7, cluster.nodes[0].relayPoint("x", -testNow, round*10_000, 1) == "", round)
		if round >= 3 && round < 6 {
			require.Empty(t, cluster.nodes[0].relayPoint("y", -testNow, round*10_000+4000, 1), round)
		}
	}
}

func TestReplacedPodsDoNotCountAsFurtherSeries(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	require.Empty(t, node.relayPoint("x", -60_000, 0, 1))
	expectedBytes, _ := node.partitions.MeasureOwnerships()
	require.Empty(t, node.relayPoint("y", -60_000, 15_000, 1))
	usedBytes, _ := node.partitions.MeasureOwnerships()
	require.Equal(t, expectedBytes, usedBytes)
}

func TestPodWithAnotherStartDoesNotTakeOverOnSchedule(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}).nodes[0]
	for round := range int64(5) {
		if round >= 3 {
			require.Contains(t, node.relayPoint("y", 15_000, round*10_000-20, 5000), "otlp-collision")
		}
		require.Empty(t, node.relayPoint("x", -60_000, round*10_000, 0))
	}
}

func TestReplicaRuleMergesNoPodsWithOneInstance(t *testing.T) {
	for _, phase := range []int64{0, 700, 5000} {
		for _, startGap := range []int64{0, 1000} {
			cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
			for round := range int64(5) {
				require.Empty(t, cluster.nodes[0].relayPoint("x", -60_000, round*10_000, 0))
				require.Contains(t, cluster.nodes[0].relayPoint("y", -60_000+startGap, round*10_000+phase, 1), "otlp-collision")
			}
			require.Equal(t, make([]float64, 5), cluster.listValues("orders"))
		}
	}
}

// This is an expected failure: the correct result has only the values of x.
func TestSecondPodWithoutStartTimesTakesASeriesOver(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	for round := range int64(6) {
		require.Equal(t, round <= 3, cluster.nodes[0].relayPoint("x", -testNow, round*10_000, 0) == "", round)
		if round >= 3 {
			require.Empty(t, cluster.nodes[0].relayPoint("y", -testNow, round*10_000+4000, 1), round)
		}
	}
	require.Equal(t, []float64{0, 0, 0, 0, 1, 1, 1}, cluster.listValues("orders"))
}

// This is an expected failure: the correct result has all six values.
func TestGatewaysOfOneReplicaThatForwardInTurnsCollide(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	for round := range int64(6) {
		require.Equal(t, round%2 == 0, cluster.nodes[0].relayPoint(fmt.Sprint(round%2), -60_000, round*10_000, float64(round)) == "", round)
	}
	require.Equal(t, []float64{0, 2, 4}, cluster.listValues("orders"))
}

// This is an expected failure: the correct result refuses the points of the second process.
func TestProcessesWithEqualResourcesShareASeries(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	stream := otlptest.Stream{Name: "orders", Kind: otlptest.CumulativeSum, Resource: otlptest.Attributes{"service.name": "shop"}}
	for round := range int64(3) {
		first, second := stream.NewPoint(testNow+round*10_000, float64(100+round)), stream.NewPoint(testNow+round*10_000+4000, float64(round))
		first.Start, second.Start = (testNow-600_000)*1e6, (testNow-1000)*1e6
		cluster.nodes[0].savePoints(first)
		cluster.nodes[0].savePoints(second)
	}
	require.Equal(t, []float64{100, 0, 101, 1, 102, 2}, cluster.listValues("orders"))
}
