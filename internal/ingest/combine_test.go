package ingest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// startRound calls each of writes on its own goroutine, so that their first attempts are in
// one round and in that order. Later attempts are not delayed.
func (n *testNode) startRound(t *testing.T, writes ...func()) *sync.WaitGroup {
	var writers sync.WaitGroup
	countQueued := func() int {
		n.service.round.mutex.Lock()
		defer n.service.round.mutex.Unlock()
		return len(n.service.round.shares)
	}
	n.holdsRound.Store(true)
	for _, write := range writes {
		previousCount := countQueued()
		writers.Go(write)
		require.Eventually(t, func() bool { return countQueued() > previousCount }, waitTimeout, 100*time.Microsecond)
	}
	n.holdsRound.Store(false)
	n.service.finishRound()
	return &writers
}

func (n *testNode) writeInOneRound(t *testing.T, requests ...[]prompb.TimeSeries) []*httptest.ResponseRecorder {
	replies, writes := make([]*httptest.ResponseRecorder, len(requests)), make([]func(), len(requests))
	for index, series := range requests {
		writes[index] = func() { replies[index] = n.writeSeries(series...) }
	}
	n.startRound(t, writes...).Wait()
	return replies
}

// drawRoundRequest returns samples that are new, repeated, conflicting, too late, invalid or a standby's. Requests of
// different classes share no series. Unless isOrdered is set, the requests of one step cannot conflict with each other.
func drawRoundRequest(random *rand.Rand, step int, isOrdered bool) (list []prompb.TimeSeries) {
	kind := []string{"float", "float", "mixed", "pair"}[random.IntN(4)]
	for range 1 + random.IntN(12) {
		instance, offset, value := fmt.Sprint(random.IntN(4)), int64(step-random.IntN(2))*1000, float64(step%2)
		if isOrdered {
			value = float64(random.IntN(2))
		}
		if random.IntN(8) == 0 {
			offset -= 3_600_000
		}
		series := newSeries(offset, value, "__name__", kind, "instance", instance, "pod", fmt.Sprint(step/8+random.IntN(2)))
		switch {
		case kind == "pair":
			series = newSeries(int64(step/2*15_000+step%2*4000), 1, "__name__", kind, "__replica__", fmt.Sprint(step%2), "instance", instance)
		case random.IntN(30) == 0:
			series.Labels = series.Labels[1:]
		}
		if kind == "mixed" {
			native := prompb.FromFloatHistogram(testNow+offset, &histogram.FloatHistogram{Count: value, ZeroCount: value})
			list = append(list, prompb.TimeSeries{Labels: newSeries(0, 0, "__name__", "native", "instance", instance).Labels, Histograms: []prompb.Histogram{native}})
		}
		// Consecutive samples of one series would keep the request from being combined.
		if len(list) == 0 || fmt.Sprint(list[len(list)-1].Labels) != fmt.Sprint(series.Labels) {
			list = append(list, series)
		}
	}
	return list
}

// injectCallFaults loses some requests and responses of writeMethod, and duplicates others.
func (n *testNode) injectCallFaults(seed uint64) {
	var callCount atomic.Uint64
	call := n.service.callWrite
	n.service.callWrite = func(ctx context.Context, peer topology.NodeID, request []byte) (*wire.Decoder, error) {
		choice := rand.New(rand.NewPCG(seed, callCount.Add(1))).IntN(12)
		if choice == 1 || choice == 2 {
			_, _ = call(ctx, peer, request) // The response is lost.
		}
		if choice <= 1 {
			return nil, errors.New("injected fault")
		}
		return call(ctx, peer, request)
	}
}

var examplePattern = regexp.MustCompile(`example: .*`)

// describeReply omits the examples, which depend on the order in which the partitions answer.
func describeReply(reply *httptest.ResponseRecorder) string {
	return fmt.Sprint(reply.Code, reply.Header(), examplePattern.ReplaceAllString(reply.Body.String(), ""))
}

func TestCombinedRequestsGetTheRepliesOfOneRequestAtATime(t *testing.T) {
	longtest.Skip(t)
	for seed := range uint64(4) {
		hasFaults := seed%2 == 1
		t.Run(fmt.Sprintf("seed_%d_faults_%t", seed, hasFaults), func(t *testing.T) {
			t.Parallel()
			random, limits := rand.New(rand.NewPCG(seed, 1)), Limits{Timeout: waitTimeout, ReplicaLabels: DefaultReplicaLabels}
			// Each of five nodes leads a partition, follows it, or has no replica of it.
			cluster := startCluster(t, clusterOptions{nodeCount: 5, partitionCount: 3, limits: limits})
			reference := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 3, limits: limits})
			reference.nodes[0].service.admitArrival = func() time.Duration { return 0 }
			cluster.closeEpoch(testNow)
			reference.closeEpoch(testNow)
			for _, node := range cluster.nodes {
				if hasFaults {
					node.injectCallFaults(random.Uint64())
				}
			}
			allReplies := ""
			for step := range 24 {
				if id := topology.PartitionID(random.IntN(3)); hasFaults && step%4 == 3 {
					cluster.transferLeadership(id, cluster.nodes[cluster.layout.Partitions[id].Replicas[random.IntN(3)]-1])
				}
				requests := make([][]prompb.TimeSeries, 2+random.IntN(10))
				for index := range requests {
					requests[index] = drawRoundRequest(random, step, !hasFaults)
				}
				for index, reply := range cluster.nodes[random.IntN(5)].writeInOneRound(t, requests...) {
					expected := describeReply(reference.nodes[0].writeSeries(requests[index]...))
					require.Equal(t, expected, describeReply(reply), "step %d, request %d", step, index)
					allReplies += expected
				}
			}
			require.Equal(t, reference.readSamples(), cluster.readSamples())
			for _, outcome := range []string{"sample-conflict", "sample-too-late", "invalid-labels", deduplicatedHeader} {
				require.Contains(t, allReplies, outcome)
			}
		})
	}
}

func TestRoundHasOneCommandPerPartitionAndOneCallPerLeader(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 4})
	series, _ := newFleetScrape(40, 0, 1)
	requireReply(t, cluster.nodes[0].writeSeries(series...), http.StatusNoContent, 40, 0)
	cluster.readSamples() // Every replica has the series afterwards.
	listRequests, commandCount := cluster.recordPeerRequests(), cluster.countCommands()
	var requests [][]prompb.TimeSeries
	for offset := range int64(5) {
		series, _ = newFleetScrape(40, offset+1, 1)
		requests = append(requests, append(series, newSeries(0, 2, "__name__", "m", "instance", fmt.Sprint(offset))))
	}
	for index, reply := range cluster.nodes[0].writeInOneRound(t, requests...) {
		requireReply(t, reply, http.StatusBadRequest, 40, 0, "sample-conflict: 1 refused", fmt.Sprintf(`instance="%d"`, index))
	}
	require.EqualValues(t, 4, cluster.countCommands()-commandCount)
	var targets []*testNode
	for _, sent := range listRequests() {
		if decodeMessageHeader(wire.NewDecoder(wire.NewDecoder(sent.request[1:]).Blob())).ticket == 0 {
			require.False(t, slices.Contains(targets, sent.target))
			targets = append(targets, sent.target)
		}
	}
}

func TestSeriesLimitRefusesOnlyTheRequestThatExceedsIt(t *testing.T) {
	runOnEachRoute(t, Limits{MaxSeriesPerValue: 1}, func(t *testing.T, _ *testCluster, node *testNode) {
		newRequest := func(name string, offset int64) []prompb.TimeSeries {
			return []prompb.TimeSeries{newSeries(offset, 1, "__name__", name, "job", "a")}
		}
		requireReply(t, node.writeSeries(newRequest("known", 0)...), http.StatusNoContent, 1, 0)
		replies := node.writeInOneRound(t, newRequest("known", 1), newRequest("added", 1), newRequest("known", 2))
		requireReply(t, replies[0], http.StatusNoContent, 1, 0)
		requireReply(t, replies[1], http.StatusBadRequest, 0, 0, "too-many-series: 1 refused")
		requireReply(t, replies[2], http.StatusNoContent, 1, 0)
	})
}

func TestStalledPartitionAndCanceledRequestDelayNoOtherOfTheirRound(t *testing.T) {
	for name, receiverIndex := range map[string]int{"local": 0, "forwarded": 1} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 2, limits: Limits{Timeout: time.Hour}})
			leader, receiver := cluster.nodes[0], cluster.nodes[receiverIndex]
			var samples [2][]Sample
			for host := range 20 {
				set := labels.FromStrings("__name__", "m", "instance", fmt.Sprint(host))
				samples[cluster.layout.PartitionOfLabels(set)] = []Sample{{Labels: set, Timestamp: testNow}}
			}
			cluster.transferLeadership(0, leader)
			cluster.transferLeadership(1, leader)
			require.NoError(t, receiver.service.Append(t.Context(), slices.Concat(samples[:]...), AppendOptions{Recorded: true}))
			cluster.readSamples()
			leader.stalledGroup.Store(1)

			canceled, cancel := context.WithCancel(t.Context())
			results := make(chan string, 3)
			newWrite := func(ctx context.Context, name string, id int) func() {
				return func() {
					results <- fmt.Sprintf("%s saved=%t", name, receiver.service.Append(ctx, samples[id], AppendOptions{Recorded: true}) == nil)
				}
			}
			receiver.startRound(t, newWrite(canceled, "canceled", 0), newWrite(t.Context(), "stalled", 0), newWrite(t.Context(), "other", 1))
			require.Equal(t, "other saved=true", <-results)
			cancel()
			require.Equal(t, "canceled saved=false", <-results)
			require.EqualValues(t, 1, leader.droppedCount.Load(), "the stalled command is not sent again")
			(*leader.lastDroppedCallback.Load())(nil, nil)
			require.Equal(t, "stalled saved=true", <-results)
		})
	}
}
