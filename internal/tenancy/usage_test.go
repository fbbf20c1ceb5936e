package tenancy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
	"panedb/internal/topology"
)

var twoNodes = &topology.Map{Nodes: map[topology.NodeID]topology.Node{1: {ID: 1}, 2: {ID: 2}}}

func (c *testCluster) LocalNode() topology.NodeID { return 1 }

func TestMissedReportsChargeOnlyWhatExceedsTheRate(t *testing.T) {
	for peerRate, expected := range map[int64]bool{800: true, 1000: true, 1200: false} {
		synctest.Test(t, func(t *testing.T) {
			s, _ := newLimitedService()
			s.GetConfig().Overrides[limitedTenant].Limits = runtimeconfig.Limits{IngestionRate: 1000}
			const pauseSeconds = 120
			for _, chargedCount := range []int64{0, pauseSeconds * peerRate} {
				time.Sleep(pauseSeconds * time.Second)
				s.addReports(twoNodes, map[topology.NodeID]*nodeReport{2: {Counters: map[tenant.ID]Counters{limitedTenant: {ChargedSamples: chargedCount}}, receivedAt: time.Now()}})
			}
			require.Equal(t, expected, isAdmitted(s, startTime), "at %d samples per second", peerRate)
		})
	}
}

func TestLeaderWithoutASurveyKeepsTheCountsOfProducers(t *testing.T) {
	s, _ := newLimitedService()
	addReport := func(node topology.NodeID, producers map[tenant.ID]partition.ProducerCounts) [2]int {
		s.addReports(twoNodes, map[topology.NodeID]*nodeReport{node: {Partitions: map[topology.PartitionID]partitionReport{0: {Producers: producers}}}})
		coverage := s.RestrictCoverage([]tenant.ID{limitedTenant}, topology.Published{})
		return [2]int{coverage.Producers, coverage.LaggingProducers}
	}
	require.Equal(t, [2]int{100, 5}, addReport(1, map[tenant.ID]partition.ProducerCounts{limitedTenant: {Total: 100, Lagging: 5}}))
	require.Equal(t, [2]int{100, 5}, addReport(2, nil))
	require.Equal(t, [2]int{}, addReport(2, map[tenant.ID]partition.ProducerCounts{}))
}

func TestReplicaThatTheMapDoesNotListIsNotRemote(t *testing.T) {
	s, _ := newLimitedService()
	s.config.Partitions = partition.NewSet(partition.Config{})
	s.addReports(twoNodes, map[topology.NodeID]*nodeReport{2: {Partitions: map[topology.PartitionID]partitionReport{
		0: {Series: map[tenant.ID]int{limitedTenant: 1}}, 1: {Series: map[tenant.ID]int{limitedTenant: 10}},
	}}})
	require.Equal(t, 11, s.CountRemoteSeries(limitedTenant))
	moving, err := s.config.Partitions.Open(replica.PartitionGroup(1), t.TempDir(), nil)
	require.NoError(t, err)
	require.Equal(t, 1, s.CountRemoteSeries(limitedTenant))
	require.NoError(t, moving.Close())
	require.Equal(t, 11, s.CountRemoteSeries(limitedTenant))
}
