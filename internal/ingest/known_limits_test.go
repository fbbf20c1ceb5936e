package ingest

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/topology"
)

// These are expected failures. Each fails once its bug is fixed.

// commandGate delays the writes of all nodes until remainingCount have arrived, so that they are in flight together.
type commandGate struct {
	mutex          sync.Mutex
	remainingCount int
	delayed        []func()
}

type gatedHost struct {
	Host
	gate *commandGate
}

func (h gatedHost) Enqueue(group replica.GroupID, command []byte, done func(any, error)) error {
	// A leader enqueues this before the first write of a partition, possibly several times.
	if bytes.Equal(command, partition.EncodeClock(testNow, false)) {
		return h.Host.Enqueue(group, command, done)
	}
	h.gate.mutex.Lock()
	defer h.gate.mutex.Unlock()
	command = slices.Clone(command)
	h.gate.delayed = append(h.gate.delayed, func() {
		if err := h.Host.Enqueue(group, command, done); err != nil {
			go done(nil, err)
		}
		h.ScheduleFlush(0)
	})
	if h.gate.remainingCount--; h.gate.remainingCount <= 0 {
		for _, enqueueCommand := range h.gate.delayed {
			enqueueCommand()
		}
		h.gate.delayed = nil
	}
	return nil
}

func (c *testCluster) gateCommands(count int) {
	gate := &commandGate{remainingCount: count}
	for _, node := range c.nodes {
		node.service.config.Host = gatedHost{node, gate}
	}
}

// listInstances returns count values of the label instance that belong to the partition id.
func (c *testCluster) listInstances(id topology.PartitionID, count int) (instances []string) {
	for number := 0; len(instances) < count; number++ {
		if c.layout.PartitionOfInstance(fmt.Append(nil, number)) == id {
			instances = append(instances, fmt.Sprint(number))
		}
	}
	return instances
}

// Nodes 1 and 5 lead the two partitions, and node 3 follows both. Neither leader has the other's partition, or asks it for its claims.
func TestConcurrentLeadersExceedTheSeriesLimitOfAFollower(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 7, partitionCount: 3, limits: Limits{MaxActiveSeries: 1, Timeout: waitTimeout}})
	leaders := map[topology.PartitionID]topology.NodeID{0: 1, 1: 2, 2: 5}
	for id, leader := range leaders {
		group := replica.PartitionGroup(id)
		require.Eventually(t, func() (isKnown bool) {
			return !slices.ContainsFunc(cluster.layout.Partitions[id].Replicas, func(node topology.NodeID) bool {
				current := cluster.nodes[node-1].Leader(group)
				if current != leader && current != 0 {
					_ = cluster.nodes[current-1].TransferLeadership(group, leader) // The next poll tries again.
				}
				return current != leader
			})
		}, waitTimeout, 20*time.Millisecond)
	}
	cluster.gateCommands(2)
	var writes sync.WaitGroup
	for _, id := range []topology.PartitionID{0, 2} {
		series := newSeries(0, 1, "__name__", "m", "instance", cluster.listInstances(id, 1)[0])
		writes.Go(func() { assert.Equal(t, http.StatusNoContent, cluster.nodes[leaders[id]-1].writeSeries(series).Code) })
	}
	writes.Wait()
	cluster.waitUntilApplied()
	require.Equal(t, 2, cluster.nodes[2].partitions.SumStats().ActiveSeries, "the correct count is 1")
}

func TestWritesInFlightExceedTheLimitOnProducers(t *testing.T) {
	const maxProducers, partitionCount = 50, 4
	limits := Limits{NodeMemoryBytes: maxProducers * seriesPerProducer * seriesBytes, Timeout: waitTimeout}
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: partitionCount, limits: limits})
	cluster.gateCommands(partitionCount)
	scrape, _ := newFleetScrape(2*maxProducers, 0, 1)
	require.Equal(t, http.StatusNoContent, cluster.nodes[0].writeSeries(scrape...).Code)
	require.Equal(t, 2*maxProducers, cluster.nodes[0].partitions.CountProducers(), "the correct count is at most %d", maxProducers)
}

// The limit counts half of the ownership of each sender.
func TestChurnOfMergedStreamsExceedsTheShareOfOwnerships(t *testing.T) {
	require.InDelta(t, 1.8, measureChurnInShares(t, ""), 0.2, "the correct use is under 1.5 shares")
}

// A job of 10 series starts every 15 s, and has two scrapes and no stale marker. At most 160 series are active without the outage.
func TestBacklogOfShortJobsExceedsTheSeriesLimit(t *testing.T) {
	const firstDelayedRound, roundCount, interval = 7, 24, 15_000
	for hasOutage, expectedCount := range map[bool]int{false: 960, true: 830} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{MaxActiveSeries: 200}})
		for round := range int64(roundCount) {
			if !hasOutage || round < firstDelayedRound {
				cluster.closeEpoch(testNow + round*interval)
			} else if round == firstDelayedRound {
				cluster.closeEpoch(testNow + roundCount*interval)
			}
			cluster.nodes[0].writeSeries(slices.Concat(newJobScrape("steady", 20, round*interval, 1),
				newJobScrape(fmt.Sprint(round), 10, round*interval, 1), newJobScrape(fmt.Sprint(round+1), 10, round*interval, 1))...)
		}
		require.Equal(t, expectedCount, len(cluster.listSamples()), "the correct count is 960")
	}
}
