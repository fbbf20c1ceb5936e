package ingest

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

type peerRequest struct {
	target  *testNode
	request []byte
}

// recordPeerRequests returns a function that lists the calls of writeMethod so far.
func (c *testCluster) recordPeerRequests() (listRequests func() []peerRequest) {
	var mutex sync.Mutex
	var requests []peerRequest
	for _, sender := range c.nodes {
		call := sender.service.callWrite
		sender.service.callWrite = func(ctx context.Context, target topology.NodeID, request []byte) (*wire.Decoder, error) {
			mutex.Lock()
			requests = append(requests, peerRequest{c.nodes[target-1], slices.Clone(request)})
			mutex.Unlock()
			return call(ctx, target, request)
		}
	}
	return func() []peerRequest {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(requests)
	}
}

// Any earlier peer request can arrive again at any time, also after a change of leaders.
func TestDelayedCopiesOfPeerRequestsChangeNothing(t *testing.T) {
	longtest.Skip(t)
	const hostCount, partitionCount = 6, 2
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			cluster := startCluster(t, clusterOptions{nodeCount: 4, partitionCount: partitionCount, limits: Limits{Timeout: waitTimeout}})
			listRequests := cluster.recordPeerRequests()
			hostByLine := map[string]int{}
			for step := range int64(40) {
				node, host := cluster.nodes[random.IntN(len(cluster.nodes))], random.IntN(hostCount+1)
				switch choice := random.IntN(10); {
				case choice < 6:
					series, lines := newFleetScrape(hostCount, step, 1)
					requireReply(t, node.writeSeries(series...), http.StatusNoContent, hostCount, 0)
					for host, line := range lines {
						hostByLine[line] = host
					}
				case choice < 9:
					matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "instance", fmt.Sprint(host))}
					require.NoError(t, node.service.DeleteSeries(t.Context(), [][]*labels.Matcher{matchers}, 0, 2*testNow))
					maps.DeleteFunc(hostByLine, func(_ string, other int) bool { return other == host })
				default:
					id := topology.PartitionID(random.IntN(partitionCount))
					replicas := cluster.layout.Partitions[id].Replicas
					cluster.transferLeadership(id, cluster.nodes[replicas[random.IntN(len(replicas))]-1])
				}
				requests := listRequests()
				for range min(len(requests), 3) {
					delayed := requests[random.IntN(len(requests))]
					_, _ = delayed.target.service.handlePeerWrite(t.Context(), delayed.request) // Nobody awaits the reply.
				}
			}
			require.Equal(t, slices.Sorted(maps.Keys(hostByLine)), cluster.readSamples())
		})
	}
}

// The receiver's replica is replaced by an empty one, as if it had not applied the import yet.
func TestReplicaThatLacksASeriesDoesNotRefuseItsSavedSample(t *testing.T) {
	const offset = -3_600_000
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 1, limits: Limits{Timeout: waitTimeout}})
	cluster.transferLeadership(0, cluster.nodes[0])
	cluster.closeEpoch(testNow)
	imported := []Sample{{Labels: labels.FromStrings("__name__", "m"), Timestamp: testNow + offset, Value: 7}}
	require.NoError(t, cluster.nodes[0].service.Append(t.Context(), imported, AppendOptions{Imported: true}))

	receiver, behind := cluster.nodes[1], partition.NewSet(partition.Config{})
	machine, err := behind.Open(replica.PartitionGroup(0), t.TempDir(), nil)
	require.NoError(t, err)
	defer machine.Close()
	machine.Apply(1, [][]byte{partition.EncodeEpochBarrier(topology.ClusterVersion2, cluster.epoch, math.MinInt64, watermark.Request{Lateness: topology.MaxLateness})}, make([]any, 1))
	receiver.service.config.Partitions = behind
	requireReply(t, receiver.writeSeries(newSeries(offset, 7, "__name__", "m")), http.StatusNoContent, 1, 0)

	requireReply(t, receiver.writeSeries(newSeries(offset, 7, "__name__", "other")), http.StatusBadRequest, 0, 0, "sample-too-late: 1 refused")
	require.Equal(t, 1, cluster.nodes[0].partitions.SumStats().IndexedSeries, "a refused sample must create no series")
}

func TestAppendWithDeletionCountsIsNotRepeatedAfterAFenceOrADeletion(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 4, partitionCount: 2, limits: Limits{Timeout: waitTimeout}})
	samples := []Sample{{Labels: labels.FromStrings("__name__", "m"), Timestamp: testNow, Value: 1}}
	matcherSets := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}}
	for index, node := range cluster.nodes {
		writer, deleter := node.service, cluster.nodes[(index+1)%len(cluster.nodes)].service
		options := AppendOptions{Recorded: true, DeletionCounts: writer.GetDeletionCounts()}
		require.NoError(t, deleter.FenceWrites(t.Context()))
		for range 2 {
			require.ErrorIs(t, writer.Append(t.Context(), samples, options), ErrOutdated)
		}
		require.Empty(t, cluster.readSamples())

		options.DeletionCounts = writer.GetDeletionCounts()
		require.NoError(t, writer.Append(t.Context(), samples, options))
		require.Len(t, cluster.readSamples(), 1)
		require.NoError(t, deleter.DeleteSeries(t.Context(), matcherSets, 0, testNow))
		require.ErrorIs(t, writer.Append(t.Context(), samples, options), ErrOutdated)
		require.Empty(t, cluster.readSamples())
	}
}
